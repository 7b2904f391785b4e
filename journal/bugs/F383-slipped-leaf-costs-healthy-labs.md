# F383: after a leaf's clock had slipped, batches lacked its labs with nearly all their time left

Found by the promise check, seed 7103. The fix of [D1](D1-clock-slip.md) left it.

## How it showed

For 1.2 to 1.7 s after a leaf woke from a freeze of its clocks, answers came after 0.05 s of 1 s and lacked its labs as `deadline`. Its twin was sound.
`checks/probes/coverage/slipped_clock_costs_healthy_labs.py` shows it, and the same for a leaf whose clock leaps ahead.

## Cause

After a slip, frames seem to have waited for seconds, so their requests are refused as out of time. No regional or gateway gave that reason a second try.
The slip is found only by a pong, and a leaf pings a lab every 2 s. A node whose clock leapt also ended the requests that it held without a word.

## Fix

A child's time ends with its parent's, so a refusal that arrives while the parent still waits is a fault of that path.

- The parent asks another path. That is outside the budget for hedges, which the batches of a busy second would use up.
- It pings that child with the next frame, so the slip is found at once.
- A node that finds a request expired for over 0.1 s tells its parent so.

## Tests

Three tests of `search/tests/search/early_deadline.rs` fail without the fix, one for each point, and so does
`a_gateway_asks_the_twin_of_a_regional_that_is_out_of_time_too_early` in `choice_of_path.rs`.

## Cost

When a lab's own clock leaps, each of its paths is tried before it is given up. A node that was paused sends a short reply for each request that expired meanwhile.

A leap of about a request's time still ended it in silence. That was [F464](F464-leap-ends-requests-in-silence.md), whose fix replaced the third point.
