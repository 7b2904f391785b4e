# F1221: Just after the directory restarted, a repair lost healthy labs

Found by the first run of the promise check with drills. No hit was wrong.

## How it shows

For about 1.5 s after the directory's restart, batches that needed a repair listed the labs that were depositing as `unproven`.
In the probe, 37 of 300 repaired answers lacked a lab, and none of 300 others did.

## Cause

A gateway takes a new era 1.5 s later than the labs. Meanwhile a lab vouches, but refuses an exact pin that it has outrun.
The gateway knew that only of a lab that had moved its pin in its first reply. Any other lab got an exact repair, refused it if it had deposited since, and was given up.

## Fix

That refusal now tells the gateway the same, so the lab is asked again and may vouch.
We did not let every repair vouch. A lab of three would then need a peer twice, and could be lost where it is now covered.

## Test

`a_lab_of_another_era_that_has_outrun_its_repair_may_vouch_again`, and `checks/probes/coverage/repair_after_a_directorys_restart_loses_labs.py`, which was seen to fail.
