# F390: a gateway that could not reach the directory's leader kept losing far labs

Found by a tester of the core. The fix of [F140](F140-two-frozen-machines.md) caused it.

## How it showed

Sixteen labs under `--wan global` deposited once a second. The gateways were cut off from the leader, and reached both followers. For as long as that lasted, about 8% of the answers lacked a healthy lab, as `deadline`. At 8bd944f none did.

## Cause

Such a gateway reads through a follower, one read at a time, so a batch often waits in vain. A far lab that had just deposited then had no time for its second trip, as in [F234](F234-election-costs-far-labs.md).

## Fix

That of F234: the lab needs no second trip.

## Tests

Those of F234. In `checks/probes/coverage/gateway_without_the_leader_loses_far_labs.py`, none of 895 answers now lacks a lab.

## Cost

None beyond F234's.
