# F516: a gateway that woke from a pause answered a revoked token

Found by a developer who traced [F515](F515-expired-view-is-complete.md).

## How it showed

A token was revoked while a gateway was paused. Ten batches with that token and a deadline of 30 s were sent 11 s later, and the gateway woke. All got answers, which breaks REM-8. Its requests for peaks were let in too.

## Cause

A token was checked when its request came, and then twice a second. The batch's own read of the directory showed the revocation, but the search was over before the next check.
A request for peaks did not wait for a read at all.

## Fix

The token is checked once more when the answer is ready (`while_allowed` in `gateway/caller.rs`). A request for peaks first waits for a read if the view has expired.
That did not hold for a busy gateway, which was [F580](F580-busy-gateway-wakes.md).

## Tests

`a_token_that_is_revoked_during_a_search_gets_no_answer_however_short_that_is` has the first rule, and `checks/probes/access/woken_gateway_obeys_a_revoked_token.py` both.

## Cost

The labs still search such a batch, and its answer is thrown away. A request for peaks can wait a second longer just after a pause, and does not wait if the directory is known to be silent.
