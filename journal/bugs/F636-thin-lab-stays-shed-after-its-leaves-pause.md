# F636: a lab on a thin link can stay shed after its leaves pause

Found by a tester of the fix of [F583](F583-woken-leaf-calls-idle-labs-overloaded.md). It is older than that fix, which may have made it more frequent.

## How it shows

On two cores, a lab on a link of 1 Mbit/s served a run, and all leaves were stopped for 2 s. From 5 to 10.5 s after they woke, answers still lacked the lab, and said so.
Ten or more did after 7 of 25 wakings at 270cb5cb, 11 of 45 just before that fix, and 23 of 45 with it. The five wakings of a run are not independent, so that proves no difference.

## Cause

A trace showed the leaf sending two of the run's batches at a time after a pause, where it had sent one. The others then waited 0.6 s behind them, which began a cut.
The window is sized by the round trip of a ping that has no work before it. We take that ping's pong to have stood behind the replies on the lab's thin uplink, so that the route seemed longer. Two batches make twice the replies, and so the state lasts.

## Fix

A ping whose pong may have stood behind a reply, or in a pause, can only shorten the window's round trip.

## Tests

`replies_on_a_thin_uplink_do_not_pass_for_a_longer_route` in `leaf/holding/tests.rs` fails without the fix.
`checks/probes/overload/thin_lab_stays_shed_after_its_leaves_pause.py` lost the lab after 5 wakings of 15 just before the fix, and after none of 25 with it.

In simulation, a link that takes 330 ms for a batch, to a lab that takes 80 ms more to search it, still lost a few batches in the sixth second after one pause of four. The probe's link takes 300 ms.
