# A11: a node that could not save a block ignored it

Found by the testers of 8bd944f.

## How it showed

A node whose `policy.toml` could not be written heard of a block from its peer. It went on answering the blocked researcher,
and said that it was healthy. `checks/probes/access/unsaved_block_is_ignored.py` shows it.

## Cause

A decision came into force only when this node had saved it, and was dropped if the write failed. That is right for a curator's
edit, who is told of the failure. A peer's decision is on the peer's disk already, and nobody was waiting to be told.

## Fix

What a peer tells a node is in force at once, even while the disk hangs, and is passed on to other peers. The node tries to save
it every second, and fails `/healthz` until it has. It still claims only what it has saved, so the curator gets 202 and not 200.

## Tests

- The simulation requires that a node enforces every decision that it has heard. That failed in about one schedule of seven.
- `a_peers_block_that_cannot_be_saved_is_enforced_passed_on_and_saved_later`, in `lab/tests/lab/policy.rs`.

## Cost

None.

## Review

The probe passes. Reading the orders in which a merge, an edit and a failed write can meet found no way to drop a peer's decision.
A write that hangs and never fails leaves `/healthz` at 200, while the decision is in force all the same.
