# X20: One slow lab got a large batch refused at any deadline

An independent tester of the fixes found it. It came from the second fix of [D5](D5-answer-cut-on-new-connection.md), and no release has it.

## How it showed

A gateway had the buffers of an older kernel. It answered 200 spectra with `k` = 50 at once, until one of three labs got a thin link. Then it refused them after 5.7 of 6 s, and after 7.3 of 8 s, and advised a longer deadline.

## Cause

For over 2,000 hits, the gateway kept no time for the link while it waited for labs. Afterwards it demanded the time that 2 Mbit/s would need.
A unit test with 4,000 hits had shown this, and we had wrongly eased it to 2,000.

## Fix

Both steps now count on 10 Mbit/s, for every batch. If half the deadline would not carry a large batch's full answer, its labs still get that time, since it often has far fewer hits. A longer deadline then does help.

Keeping time for 2 Mbit/s would take 4.7 of those 6 s from the labs, and would still refuse 600 KB within a second. Going by the hits in hand would be more exact, but needs a cut-off that moves during a search. We did not build that.

## Tests

The probe is `slow_lab_makes_every_deadline_too_short`. In `gateway/deadline.rs`, the test of round trips has its 4,000 hits again, and `a_large_batch_that_waits_for_a_slow_lab_is_in_time_if_its_deadline_is_long_enough` is new.

## Cost

More of D5 stays open. On a link of 2 to 10 Mbit/s, a large answer with a short deadline can be cut, as in 0.3.0, where the second fix refused it.
A large batch whose answer may outgrow its socket gives slow labs as little as half the deadline. One whose hits are much longer than those of the gateway's latest long answer can still be refused.
