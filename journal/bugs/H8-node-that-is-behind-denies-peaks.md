# H8: A node that has not caught up answers `/v1/peaks` with 404

It was found by an independent tester of the core. It is open.

## How it shows

A lab's node restarts, and cannot read the directory yet. The peaks of a hit that it has just given get 404, "holds no entry", in place of 503.

## Suspected cause

`show` in `lab/serving/peaks_service.rs` gives `NotHeld` for any deposit beyond its count, which is 0 until the node is ready. No other node is tried.

## Leads

By reading, a rebuild of the index does the same.

## Tests

`checks/probes/freshness/peaks_are_denied_by_a_node_that_is_behind.py` is expected to fail, and its control to pass.
