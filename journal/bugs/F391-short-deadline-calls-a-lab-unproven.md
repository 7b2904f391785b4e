# F391: with a healthy directory, a lab of three with one node left was `unproven`

Found by a tester of the fix of [F140](F140-two-frozen-machines.md), which caused it. No hit was wrong.

## How it showed

Under `--wan global`, two nodes of a lab of three were dead, and nothing else was amiss. At a deadline of 500 ms, 30 of 80 answers called the lab `unproven`. At 8bd944f none did.

## Cause

If a read of the directory takes more than two fifths of a batch's time, the batch does not wait for it, and every lab must vouch for its pin. One node of three cannot.
The read came well before the deadline, and nothing was done with it.

## Fix

If some labs are `unproven`, the gateway waits for that read, and asks those labs alone for the pins that it brings (`search/gateway/unproven.rs`). The read began after the batch came, so they need not vouch.
The two searches cover different labs, so the best of their hits are exact. There is no second search in another era, or if the members have changed.

The gateway waits at most three times as long as a read usually takes, and not at all for a directory that is known to be silent. If the deadline comes first, that is the lab's reason.

## Tests

In `crates/search/tests/search/changing_pins/`, `a_lab_that_could_not_vouch_is_asked_alone_once_the_directory_has_been_read` and the test after it have the second search.
`a_late_read_counts_only_if_it_began_after_it_was_wanted` has the wait. They test code that is new. `checks/probes/coverage/short_deadline_calls_a_lab_unproven.py` is the tester's script, which fails without the fix.

## Cost

Such a lab takes two trips, one after the other. A gateway that is too far for that lists it as `deadline`, and answers only then. In the probe that is about 20 of 80 answers at 500 ms, and none at 1,000 ms.
At 8bd944f it covered the lab, but by a view whose age it could not know.

So far gateways get the right reason, but little of the coverage back. A later tester ran four such labs at deadlines from 350 to 550 ms, once with each binary. Of 320 outcomes, 319 were covered at 8bd944f, 187 before this fix and 186 with it.
From 600 ms on all were covered. The fix does help when the directory pauses for half a second: the missing labs fell from 3,587 to 960 in about 5,800 answers.

## Seen again

On 0ddfebd2 the probe failed once, with 1 of 80 answers `unproven`. [The run's record](../promise-check.md#the-probes-that-ci-leaves-out) says what is known.
