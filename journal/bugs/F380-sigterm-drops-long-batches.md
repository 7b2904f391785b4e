# F380: a gateway dropped its longer batches 2 s after SIGTERM

Found by the promise check, seed 7101.

## How it showed

Four batches with deadlines of 3 to 25 s were closed without a status, exactly 2 s after the signal. `checks/probes/deadlines/sigterm_drops_long_batches.py` stages it with a lab on a thin link.

## Cause

The server waited 2 s for its connections, and then the process ended. Nothing told the requests.

## Fix

The requests under way get 10 s, and one that is still unfinished is then refused with 503, so that its client turns to another gateway (`net/src/http/shutdown.rs`).
Waiting for the longest deadline, 60 s, was rejected: `deploy/` kills a node after 15 s, and the checks of the promises hold it to that too.

## Tests

`a_server_that_stops_finishes_a_long_request_and_refuses_an_endless_one` in `net/src/http/tests.rs` fails without the fix.

## Cost

A busy gateway takes up to 13 s to stop, where it took 2.
