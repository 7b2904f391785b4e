# N11: A gateway that refused every search for want of a timer passed for well

An independent tester of overload found it in the fix of [F260](F260-no-timer-outside-linux.md). No release has it.

## How it showed

Under `ulimit -i 0`, every search got 503. But `/healthz` gave 200, and `status` found no trouble.

## Cause

Only a reply asked for the timer.

## Fix

The gateway's health asks too. Each thread has its own timer, so after any thread was denied one, the gateway is in trouble until a further timer can be made.
That costs one timer for each thread that checks the health. Such a gateway still has the labs search a batch before it refuses it.

## Tests

`a_timer_that_another_thread_was_denied_is_missed_until_there_is_room`, and the probe `gateway_without_a_timer_passes_for_well`.
