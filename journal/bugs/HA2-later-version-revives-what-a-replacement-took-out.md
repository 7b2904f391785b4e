# HA2: A later version of a library revives the scans that a replacement took out of it

It is open. Found by the developer of the spectrum hashes.

It is what the fix of [SU9](SU9-later-version-revives-what-a-withdrawal-took-out.md) left. A reading that was only replaced is still excused whole. Withdraw it before you replace it, and the lab asks.

To ask here too, drop `was_taken_back` from `scans_beyond` in `lab/curators/comparing.rs`. But a third search of a run nearly always identifies some scans that the first had and the second lacked. So most third readings would then need `--revive`, and the promise check's curators would have to learn that.

## Tests

The probe [`later_version_revives_what_a_replacement_took_out`](../../checks/probes/removals/later_version_revives_what_a_replacement_took_out.py) is expected to fail.
