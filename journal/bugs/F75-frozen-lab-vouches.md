# F75: a lab that was frozen with its clocks vouched for an old pin

Found by the reviewer of an earlier fix.

The fix below has since given way to that of [F251](F251-frozen-node-of-three.md), which needs no clock. Its probe remains.

## How it showed

The review of [A15](A15-frozen-gateway.md) looked for the same mistake in labs. A lab acknowledged a deposit, and the directory stopped before the gateway had read it.
The lab's machine was then frozen for 14 s, clocks too. For about a second after it woke, answers covered the lab and lacked that deposit, which was 15 s old.

## Cause

A node vouches for a pin that was complete up to 8 s ago, and a node of three also relies on what a peer said up to 4 s ago. It measured both by its own clocks alone.

## Fix

Every frame from a leaf already carries the leaf's stopwatch, read after the frame's requests began. The node now notes, for each link, since when that stopwatch has not gained 1.5 s
on its own clock (`lab/serving/clock_witness.rs`). For requests on that link it relies on nothing that it knew before then. A link says nothing of the time before it was made.

## Tests

`nothing_from_before_a_freeze_counts` in `lab/machine/lease.rs` has the rule for both kinds of knowledge, and `clock_witness.rs` tests how a freeze is seen.
`checks/probes/freshness/frozen_lab_vouches_for_old_pin.py` freezes a real node, and fails without the fix. No probe freezes a node of three.

## Cost

It matters only while labs must vouch. After a queue of 1.5 s has drained, a node of three is `unproven` on that link for one round trip to a peer.
A node also excuses no pin from before that moment, so the lab may miss the batches that are under way when its gateway learns the new count.

A leaf that is frozen together with the lab shows nothing. Since [F114](F114-frozen-hub.md), that matters only to a node of three.

## Review

The tests fail when either condition on `steady_since` is taken out, and when the witness is made blind. The fix left a lab of three `unproven` on each new link, which is [F113](F113-unproven-on-a-new-link.md).
Frames that wait in a buffer, several freezes in a row and a clock that drifts were gone through by reading, and none lets old knowledge count.

The witness takes the leaf's stopwatch to start when the node's end of the link does. A leaf that stalls between the two, while the lab is frozen before the first frame, would hide as much of that freeze. It was not staged.
