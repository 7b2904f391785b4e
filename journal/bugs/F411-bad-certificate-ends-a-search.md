# F411: one gateway's bad certificate ended a search

Found by a tester of the clients.

## How it showed

It was seen in the code, and then staged. A client had two gateways, and could not verify the first one's certificate, as when that has expired.
The commands and the Python package ended with "cannot trust", and never tried the second.

## Cause

The error counted as final, since it usually means that `--ca` is missing.

## Fix

Such a node is passed over like one that is down. The error is final once every node has given it. No token is sent to a node that is not trusted, as before.

## Tests

The two tests in `python/tests/test_tls.py` that end in `passes_over_a_gateway_that_it_cannot_trust`. They stage the whole scene, so there is no probe.

## Cost

If `--ca` is missing and one of the gateways is down, the client now goes on trying for that one until its patience ends.
