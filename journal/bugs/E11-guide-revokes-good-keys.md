# E11: following the guide after a restore revoked good keys, and renewals dropped host names

Found by the testers of 8bd944f.

## How it showed

The guide said to repeat every command after a restore of the directory. Repeating `revoke-certificate NAME` revoked the node's new key
(`checks/probes/access/repeated_revocation_hits_new_key.py`). After a restore of the administrator's folder, nodes that it had forgotten were renewed
without their host names (`checks/probes/operating/renewal_drops_host_names.py`).

## Cause

A name stands for all its keys at the moment of the command, as it must ([A14](A14-revocation-by-name-misses.md)), so the procedure was wrong.
The registrar took host names only from the folder, and took a missing record for an empty list.

## Fix

The guide, and the command itself, now say to repeat a revocation by the serial numbers that it printed. The first probe repeats it in that way.
Where the folder has no record, the registrar takes the host names from the certificate that the node showed, which the authority signed, and writes
the record again. The guide says how to restore the folder, and how to cure an expired certificate.

## Tests

`a_renewal_keeps_the_host_names_of_a_forgotten_certificate` in `cli/tests/operating/restored_folder.rs`. The procedure is tested by its probe alone.

## Cost

None. A serial number covers one key, so a repeated command does not cover a key that nobody had a record of. The first command's revocation of
the name comes back from any node that heard of it.

## Review

Both probes pass. The changed probe is as strict as before: it repeats every serial number that was printed, and gives up if there is none.
