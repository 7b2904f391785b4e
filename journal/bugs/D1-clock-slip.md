# D1: a clock that slipped by 2 s removed a node for 18 minutes

Found by the testers of 8bd944f.

## How it showed

A gateway's or a leaf's machine was frozen for 2 s, clocks too, or a lab's clock jumped 2 s ahead. From then on the labs behind that link were
missing from every answer as `deadline`, while `/healthz` gave 200.

## Cause

A receiver takes the quickest frame that it has ever seen for one that did not wait, and takes the extra time of each other frame off its requests' budgets.
After a slip, every frame seemed to have waited 2 s, and that baseline was corrected by only 1 ms a second.

The sender had the same mistake. A ping that was in flight while its clock stood still gave a round trip of almost nothing, and that estimate too
rose by 1 ms a second. A far link then seemed to lag for minutes.

## Fix

The receiver cannot tell a slip from a queue, but the sender can: a queue lengthens the round trip, and a slip does not.

- While frames seem to wait for over 50 ms, the receiver says so with a pong, at most once a second.
- If that wait is longer than the round trip allows, the sender tells it to start its baseline again.
- A frame that follows a pause of 2.5 s counts as prompt, so the first request on an idle link is not lost to a slip of long ago.
- The sender trusts a much shorter round trip only once a second ping, sent after the first was back, agrees.

We first sent a timestamp over idle links, and reports in frames of their own. Two tests of the simulation of overload failed with those extra frames, so the fix now adds none.

## Tests

`crates/search/tests/search/clock_slips.rs` freezes the sender and moves the receiver's clock, on near and far links, idle and under load. It also shows that a
standing queue is still seen as one. `checks/probes/coverage/clock_jump_leaves_lab_missing.py` does it to real processes.

## Cost

The search protocol has two new messages, so all nodes must be upgraded together. A node that was paused while its link was idle may search the requests of
the first half second although they have expired. A slip of under 50 ms is still left to the drift.
