# F581: a thawed gateway gave `complete` answers with hits of a suspended lab

Found by a tester of the fix of [F515](F515-expired-view-is-complete.md).

## How it showed

A gateway was frozen with its clocks for 14 s, and a lab was suspended meanwhile. The directory's leader died as the gateway woke.
For 1.6 s, about 25 answers were `complete` and had hits of that lab. That breaks FRE-2, COV-2 and REM-9.

## Cause

If its read was late and its view seemed under 8 s old, a gateway asked the replicas only whether a lab had joined. The view's age is a clock's word.

## Fix

It always asks whether anything was removed or reinstated, too (`Question::about` in `gateway/freshness.rs`). It asks about the last read that is wholly in its view.
A replica could have overlooked the removals that it has held for only a few seconds, but that would rest on the replica's clock.

## Tests

`a_view_that_seems_young_is_fresh_only_if_nothing_was_removed_since` in `node`, and `checks/probes/access/thawed_gateway_hides_a_suspension.py`.

## Cost

From an administrator's removal until the gateway has read it, a batch whose own read is late gets `stale_members`. That lasts for one read, or for an election that begins just then.
Other elections still leave answers `complete`.
