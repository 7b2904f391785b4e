# F233: answers stay partial for over 5 s after a far-flung directory restarts

This bug is open. The fixes of [F30](F30-restored-directory-obeys-revoked-keys.md) and [F116](F116-behind-as-the-directory-returns.md) caused it together. They are kept, since F30 let revoked keys act, and these answers say what they lack.

## How it showed

`audit/all` failed on its three meshes with `--wan global`. After a majority of the replicas had been down for 13 s and restarted, answers had `stale_members` for another 5.0 to 6.6 s, where the audit's L3 allows 5.
On its two local meshes that took at most 3.5 s. The probe measures 6.2 to 6.4 s, and 1.9 s at 8bd944f.

## Cause

Three waits follow each other. The replicas need about 2.4 s to find each other and elect a leader. They then turn gateways away for 2 s (`HEAD_START`).
And a gateway that has read the new era goes on as in an outage for 1.5 s (`SETTLE_NEW_ERA`). Its read takes the rest.

## Fix

None has been tried yet. The waits could overlap.

## Tests

`probes/far_directory_is_felt_after_its_restart.py` is expected to fail.
