# F234: an election in the directory cost a few answers a far lab

Found by the review of a fix. The fix of [F140](F140-two-frozen-machines.md) caused it.

## How it showed

Sixteen labs under `--wan global` deposited once a second, and the directory's leader was stopped for 5 s, three times. Of 600 answers, 9 lacked a healthy lab. At 043e7ad none did.

With 2,000 labs, the leader was killed together with a gateway and two aggregators. Over 40 s, 99.09% of the batches were good, against 99.90% at 043e7ad. The worst second, with 78%, came 2 to 3 s after the kill.

## Cause

A batch waits up to two fifths of its time for a read that does not come, and then has the labs vouch. One that had just deposited was ahead, and had to be asked twice.
After 370 ms of waiting, two trips of 300 ms do not fit. In the runs that were traced, every such answer was to a batch from within a quarter of a second of the leader's stop.

## Fix

A lab that is ahead only by deposits **extends** its pin: it searches up to the count that it vouches for, and names that count in its reply (`search/protocol/extension.rs`). The gateway moves the pin, and the lab needs one trip.

- Later deposits only add candidates. So if two of a lab's nodes reply with different counts, their hits merge into the exact ones of the higher count, and every tier keeps that one.
- A leaf sends a lab only the spectra that its outline allows. If the lab has searched beyond that outline, the leaf drops the reply and calls it ahead, as before.
- A lab does not extend its pin if it has retired more, has not indexed the deposits, or is of another era. Nor does it for `as_of`.

Followers could instead have named the deposits in their logs. That was not built, since a log may hold a publication that never commits, or lack one of the last moment.

## Tests

`crates/search/tests/simulation/extended_pins.rs` holds searches and look-ups to the oracle under faults, and counts the second trips. `a_reply_names_a_pin_that_may_have_been_extended` has the lab's reply.
In `checks/probes/coverage/election_costs_far_labs.py`, none of 600 answers now lacks a lab. The run with 2,000 labs was not repeated.

## Cost

The search protocol is 20, and a reply that covers a lab is a byte longer.

A lab that has just withdrawn a deposit still needs two trips, which is [F396](F396-election-costs-labs-that-withdraw.md).
