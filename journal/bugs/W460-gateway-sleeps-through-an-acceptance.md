# W460: A gateway that sleeps through an accepted loss lacks the lab, and may bring the loss back

`chaos --seed 1799554796` found it. It is fixed. No answer was wrong.

## Cause

The gateway's pin named deposits that the lab had lost and its curator had given up. Only a read of the directory told of that, so in an outage the lab was `behind` at this gateway.
If the directory was then restored from before the acceptance, the gateway reported the same loss again. The lab was `damaged` until its curator accepted it a second time.

## Fix

A signed notice brings the acceptance by way of the aggregators ([acceptance-without-the-directory.md](../acceptance-without-the-directory.md)).

## Tests

`gateway_sleeps_through_an_acceptance.py` failed before the fix. `lab/tests/simulation/accepted_losses.rs` has both halves, and what must not be given up.
