# V4: A gateway that missed a change through a replica of 0.3.0 stays wrong after the upgrade

It is open. Found by a tester of the fix of [S0](S0-replica-skips-a-withdrawal.md).

## How it shows

The gateways are upgraded first. A replica of 0.3.0 that has skipped a withdrawal then leads, and they miss a change. The upgrade replays that replica's log rightly, so no replica is in doubt.
`complete` answers go on lacking a deposit that has a receipt, until each gateway is restarted.

## Cause

A gateway reads the changes after its revision, and nothing compares its view with the directory's state. The replicas can also become equal again under 0.3.0, when the lab gives its withdrawal again.

## What we have done, and what is left to try

The guide now has the gateways upgraded after the replicas, which avoids it. That is no fix.
A page of changes could carry a digest of what the reader should now have, so that it reads all anew if its view differs. That needs a new reply, and so a level.

## Test

The probe `upgrade_hides_a_split_and_gateways_stay_wrong` is expected to fail.
