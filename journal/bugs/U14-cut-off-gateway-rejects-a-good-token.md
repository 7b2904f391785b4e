# U14: A gateway that is cut off rejects a good token

Found by an independent tester of clients. It is open.

## How it shows

A researcher gets a token while the first gateway is cut off from the directory. It answers 401, and the command exits with 1, although the second takes the token.

## Cause

By reading, `node/src/gateway/caller.rs` says so although its view is stale, and every 401 is final.

## Leads

Trying the next gateway after every 401 was weighed, and not built: it would carry a revoked token to a gateway that has not heard of that.
A stale gateway could answer 503 for a token that it does not know, if it can tell that from one which it knows to be revoked.

## Tests

`a_cut_off_gateway_rejects_a_good_token.py` is expected to fail.
