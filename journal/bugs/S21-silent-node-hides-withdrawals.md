# S21, S22: A silent node kept commands from hearing of withdrawals

An independent tester of the lab's fixes found it. Both are faults in the use of `GET /v1/removals`, which no release had.

## How it showed

The first node of three was frozen. `lab watch` then heard of no withdrawal, and revived a run after a restore (S21). A bare `deposit --replace` of a new run got 409 every time (S22).

## Cause

Both commands spent their short time limit on the first node, and never asked another.

## Fix

Each further node is asked too after 200 ms, and the first answer counts (`client/failover.rs`). A slow node thus costs one more small request.
The watcher waits 3 s in place of 2 s, since a healthy node itself waits 1.5 s for a silent peer.
A node that is cut off from its lab can still be the first to answer, with an old tag.

## Tests

The probes `watch_misses_a_withdrawal_beside_a_silent_node` and `bare_replace_is_refused_while_a_node_is_silent`. The quick test is `silent_nodes_do_not_hide_a_labs_removals` in `client/tests/failover.rs`.
