# TC6: A listed peer that has not answered lifts the hold for a dropped node

Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** MOVE-3, and `deposits.md`: if a new node takes the place of one that is taken out of `peers`, the others "refuse deposits, withdrawals and corrections with 503". REMOVE-1.
- **It takes** one partition and a change of nodes. One node of two is cut off with a gateway. The operator takes it out of `peers`, and lists two new machines, of which one has not started yet. By the code, a peer that is down at the node's start does the same.
- **What happens.** The withdrawal gets 200. 12 s later the cut-off gateway covers the lab, and gives the withdrawn hit. If only the running new node is listed, the withdrawal gets 503, which names the dropped node.
  It is of the family of OP1 and OP2. Here the dropped node is known as a caller, and the guard for it is switched off.
- **Cause.** `beyond_peers` in `crates/lab/src/unlisted_nodes.rs` reports unlisted callers only if they and the named peers outnumber `peers`. So each address that has not answered since the start excuses one dropped node, although the caller's `listed_among` shows that its own address is gone.

## Fix

A node saves the address at which each caller has answered. A silent address excuses only the caller that answered there, or one that has never answered anywhere. [Guards for a change of nodes](../guards-for-a-change-of-nodes.md) has the reasons.

## Cost

If a peer gets a new address while it is down, the others hold changes until it answers there, is revoked, or is called stopped.

## Tests

`a_silent_address_excuses_no_caller_that_has_answered_at_another`, and the probe `unstarted_peer_hides_a_dropped_node`.
