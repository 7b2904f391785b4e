# W120: A replica that got the lead amid its admission stopped the directory

It showed when the probe `doubt_is_forgotten` was staged anew: two runs of five could not be staged, since a replica that had restarted never compared its state. 0.4.0 has it too.

## Cause

A newcomer takes its predecessor's seat by a joint configuration, in which it already votes. A leader that stops or is in doubt may hand it the lead then, and it may win an election.
The swap is finished only by a leader that a newcomer asks. This one led, so it asked nobody, and logged "serving". It counts as admitted only once the swap has ended, so it stayed on probation until another replica restarted.

Our first guess was that the replicas had no checkpoint in common. The log showed "not admitted yet: this replica is not the leader", and "serving" 0.1 s later.

## Fix

A leader that is not admitted takes the last step of the swap itself (`directory/replica/rejoin.rs`).

## Tests

`a_newcomer_that_gets_the_lead_amid_its_admission_finishes_that_itself` hung before the fix. The probe is `doubt_is_forgotten`.
