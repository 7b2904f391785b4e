# F1331: searches waited for a peer's disk, so a healthy lab of three was `unproven`

Found by [the promise check](../promise-check.md#on-c64056a8). No hit was wrong.

## How it showed

Labs of three nodes were `unproven` after 0.6 to 0.7 s, in searches with `where` and in those without a read. Temporary logging showed that the node had held the request for half of its time, and was still waiting for a peer.

## Cause

A node of three needs a peer's word from after the request came. It got that by an ordinary comparison, which the peer answers only when its ledger is synced. Only one is under way for each peer.
So at a lab that takes deposits, a search waited for two comparisons, each of which could wait for two syncs.

## Fix

If a search waits and a comparison is over 50 ms old, the node sends a *hurried* one beside it, which is answered from memory. It counts only as the peer's word, and never as a copy.
The argument in `machine/lease.rs` does not rest on any disk, so it holds as it is.

A longer hold lost on paper. A gateway asks again for an exact pin only after the refusal, so that would have cost the batches whose read is merely late.

## Tests

`a_search_gets_a_peers_word_without_waiting_for_its_disk` failed without the fix. The lab's simulation plays the new question too.

## What is left

[F1333](F1333-starved-peers-leave-a-lab-unproven.md).

Read by somebody who did not write it: a hurried answer counts for the round in which it was asked, and sets nothing that a receipt waits for. We found no stale answer and no loss.
Unlike an ordinary answer, it carries no policy. So a node that has missed a change (202) can vouch before its ordinary comparison brings that change. Searches with a read never waited for it either.
