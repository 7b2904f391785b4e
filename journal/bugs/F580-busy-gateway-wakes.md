# F580: a gateway that was paused at work obeyed a revoked token as it woke

Found by a tester of the fix of [F516](F516-woken-gateway-obeys-a-revoked-token.md).

## How it showed

A busy gateway with a far directory was paused for 11 s, while a token was revoked and a lab suspended. In 8 wakings of 8 it showed peaks to that token, and those of that lab.
In 1 of 6 it answered the token's search, and it always answered `/v1/q-values`. That breaks REM-8 and REM-9.

## Cause

A read was under way at the pause. The gateway took its age for a sign that the directory was silent, and so no request waited for a new one.

## Fix

A request for peaks always needs a read of its own ([F523](F523-withdrawn-peaks-are-shown.md)).

For all other requests, a view that has expired is used only once the gateway has run for 3 s since its last prompt read (`gateway/waking.rs`). That is counted in ticks, of which none passes during a pause.
Until then, a batch waits for a read for up to two fifths of its time. An answer that is ready before the read is replaced by a 503. In an outage, those 3 s are over long before the view expires.

## Tests

`an_expired_view_serves_nobody_until_the_gateway_has_tried_for_a_while_to_renew_it` in `node`, and `checks/probes/access/busy_gateway_wakes_and_shows_peaks.py`.

## Cost

After a pause of about 8 s or more, or such a step of its clock, a gateway can refuse requests until it has read the directory, for at most 3 s. It used to answer them with `stale_members`.
A gateway that cannot read for those 3 s, or whose read is late after a freeze that its clocks do not show, acts as one that is cut off: it obeys the tokens that it knows, and its answers have `stale_members` if one was revoked.
