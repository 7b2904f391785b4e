# G33: A `--replace` that waits for a node on an empty disk is refused

The closing run of the slow probes found it. It came from the fix of G17.

## How it shows

The command retries while the node catches up. It then gets 409, which says wrongly that another reading has been saved since the upload began. Nothing is lost.

## Cause

The command asks `/v1/removals` for the count of deposits that it has seen. A node on an empty disk answered 0 before it had read the directory.

## Fix

Until it takes deposits, a node treats that request as it does an upload: it waits up to 3 s, and then gives 503. The command tries again.

## Tests

The quick test is `a_node_on_an_empty_disk_counts_no_deposits_before_it_has_caught_up`. S3's probe `replacement_loses_the_context` is staged again.

## Cost

A node that is starting counts as one that is down when the command asks for its tag. So a bare `--replace` of files that the lab does not know may have to be repeated, if the lab has withdrawn anything.
A node that has long been running, and has missed a deposit, can still give too low a count. Repeating the command then works.
