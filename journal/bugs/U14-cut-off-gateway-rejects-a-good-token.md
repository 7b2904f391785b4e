# U14: A gateway that is cut off rejects a good token

Found by an independent tester of clients.

## How it shows

A researcher gets a token while the first gateway is cut off from the directory. It answers 401, and the command exits with 1, although the second takes the token.

## Cause

`node/src/gateway/caller.rs` says so although its view is stale, and every 401 is final.

## Fix

A gateway that has not read the directory for 4 s adds `"stale_members": true` to its 401, unless it knows that the token was revoked or has ended. The commands and Python then try the other gateways,
and fail once all have rejected it. The page has only its own gateway, and shows the advice to use another.

Trying the next gateway after every 401 would carry a revoked token to a gateway that has not heard of that. A 503 would break the rule that a bad token gets 401,
and would make a mistyped token wait out the client's patience in every outage.

## Cost

A wrong token is reported only at the time limit if one gateway is stale and all others are down.

## Tests

`a_cut_off_gateway_rejects_a_good_token.py`, and `a_token_goes_to_the_next_gateway_only_if_the_first_may_not_have_heard_of_it` in `client/tests/failover.rs`.
