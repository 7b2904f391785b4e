# F261: a blocked signal silenced the timer before a gateway's write

Found by a developer, while fixing another bug.

## How it showed

By reading the fix of [D13](D13-stopped-gateway-answers-late.md), and then in the test below: a thread that was held up after its look at the clock wrote its bytes late.

## Cause

A process inherits the blocked signals of whatever starts it. With `SIGURG` among them, the timer rang and no handler ran.
Also, a thread that once failed to get a timer never asked again, though the limit on timers is shared by all of a user's processes.

## Fix

A thread unblocks the signal when it makes its timer, and asks for one at each write until it has it.

## Tests

`the_alarm_rings_in_a_thread_that_began_with_all_signals_blocked` in `timed_write.rs`. Asking again has no test of its own, but the probe of [F260](F260-no-timer-outside-linux.md) cannot be staged without it.

## Cost

One more system call for each thread, and three for each answer while there is no timer.

## Review

By reading: the signal is unblocked in each thread before its timer exists, and a thread without a timer falls back on a second look. No fault was found, and the probe of D13 passes.
