# F508: one gateway's unintelligible answer ended a search

Found by a tester of the clients.

## How it showed

The first of several addresses answered 200 with something else than results, as a proxy's own page does. The commands ended without trying the next. Python raised a bare `JSONDecodeError` or `KeyError`.

## Cause

Such an answer was taken for a fault of the request, which no other node would serve either. Python did not check for it.

## Fix

It is treated as a certificate that cannot be trusted is: the next node is tried, and the request ends once all have failed so. That holds for a lab's nodes too. The web page knows only one gateway.

## Tests

`an_unintelligible_answer_ends_a_search_only_if_every_gateway_gives_one`, in `client/tests/failover.rs` and in `python/tests/test_package.py`.

## Cost

If the other addresses are down, the client now waits for them until its patience runs out.
