# H8: A node that had not caught up answered `/v1/peaks` with 404

It was found by an independent tester of the core.

## How it shows

A lab's node restarts, and cannot read the directory yet. The peaks of a hit that it has just given get 404, "holds no entry", in place of 503.

## Cause

`show` in `lab/serving/peaks_service.rs` gives `NotHeld` for any deposit beyond its count, which is 0 until the node is ready. No other node is tried.

## Fix

Only who has just read the directory says that a deposit does not exist. So the gateway answers 404 for a number beyond the lab's count, and a node that lacks a deposit says that it is unavailable, which is 503.

## Tests

The probe `freshness/peaks_are_denied_by_a_node_that_is_behind.py`.

## Cost

Through a gateway of 0.3.0, a number that was never given gets 503 from an upgraded lab, and not 404.
