# F31: a gateway that was frozen with its clocks answers late

Found by the promise check.

**No gateway can fix it,** so it is [an inherent limit](../../docs/reference/inherent-limits.md).

## How it showed

[The promise check](../promise-check.md) stopped a gateway for 13 s, and kept its clocks still meanwhile. On waking, it answered the batches that it had held, 13 s after their deadlines. The hits were exact and fresh as of each request's start.

## Cause

A gateway refuses a late answer by its clock. When that clock stands still with it, nothing on its machine shows that time has passed.

## Why there is no fix

Take two runs that are alike until the gateway has heard the last message that it waits for before it writes an answer. In the second, the machine is then frozen with its clocks. The gateway's state and inputs are the same in both,
so it acts alike in both. If it answers in the first, it answers late in the second.

The witnesses of [A15](A15-frozen-gateway.md) do not help here. Freshness depends on when a request *starts*, which a later message can settle. A deadline depends on when the answer *leaves*, and every message comes before that.
Asking a witness once more before each write would only move the moment, and would add a round trip to every answer.

Only the client can tell. Ours drop an answer that comes after the deadline by their own clock, and ask again.

## What is fixed

A suspend stops only the monotonic clock. So the last look and the timer now obey Linux's boot clock too (`net/http/boot_clock.rs`), and a gateway that wakes from a suspend refuses.
`nothing_is_written_once_the_limit_has_passed_on_the_boot_clock_alone` and `checks/probes/deadlines/suspended_gateway_answers_late.py` show that. The proof holds for a freeze that stops the boot clock as well.
We have not tried narrowing that by the clocks of peers.

## Tests

`checks/probes/deadlines/frozen_gateway_answers_late.py` shows it, and is expected to fail. `python/tests/test_late_answers.py` shows that our clients drop late answers.

## Review

The argument holds: a freeze can always begin after the last message. One more round trip would shorten the time in which a freeze does harm from a batch's whole life to that round trip,
but could not keep the promise.
