# W230: A node that reaches the directory but no peer answers a blocked researcher

It is fixed.

## How it shows

Two nodes of a lab are cut apart, and both reach the directory. One saves a block, and the directory notes the change. The other went on giving the blocked researcher hits, in `complete` answers.

## Cause

A node answers nobody if its ledger has the mark of a change that it lacks (`lab/src/machine/policy_marks.rs`). It read the directory's marks only when it started.

## Fix

The reply to a lab's check-in says how many bars the directory keeps for it. A node that knows fewer reads them, and takes the marks of policy. So it stops within one check-in, which is 4 s, and an idle lab makes no further call.

| Option | Why not |
|---|---|
| Read the marks every few seconds while a peer is missing | It misses two nodes that do not list each other, and costs a read through the leader for as long as a node is down. It remains for a replica of 0.4.0, which gives no count |
| Take all bars, in a pass of the reconciler | A pass can wait long for peers, and a withdrawal would come without the replacement that caused it |

A mark does not say what was decided, so a looser change stops such a node too. The node that has saved it goes on covering the lab.

## Tests

`node_without_peers_ignores_a_noted_block.py` failed before the fix. The simulation has `running_nodes_that_missed_a_block_answer_nobody_until_a_peer_brings_it`, for labs of two and three.
