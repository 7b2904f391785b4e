# W230: A node that reaches the directory but no peer answers a blocked researcher

It is open.

## How it shows

Two nodes of a lab are cut apart, and both reach the directory. One saves a block, and the directory notes the change. The command names the other node, and exits with 3.
That node goes on giving the blocked researcher hits, in `complete` answers. It still did so 20 s after the first node had been killed.

## Cause

A node answers nobody if its ledger has the mark of a change that it lacks (`lab/src/machine/policy_marks.rs`). It takes the directory's marks back only when it starts (`bar_mirror.rs`).
[The page of limits](../../docs/reference/inherent-limits.md#privacy) proves only the case in which the directory is cut off too, so that no message can come.

## Leads

Have a running node read the directory's marks too, at least while it misses a peer. The existing rule then makes it `behind` until a peer brings the change.
A mark does not say what was decided, so a looser policy would stop that node as well.

## Tests

`node_without_peers_ignores_a_noted_block.py` is expected to fail, and its control to pass.
