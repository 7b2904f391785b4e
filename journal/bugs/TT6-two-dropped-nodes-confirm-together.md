# TT6: Two dropped nodes confirm changes together, which the remaining lab of two misses

It is open. Found in 3c88e3ac by the tester of the fixes of tips and handovers. It is what the fix of TC3 leaves.

## How it shows, and why

- **Promise.** BRIEF-2 and REMOVE-1. `deposits.md`: "A lab that only shrinks to two nodes or more takes changes at once".
- **It takes** a shrink from four nodes to two by the guide, a reboot of both old machines, and one partition. A lab of two that moves by adding two nodes and dropping the old ones shrinks in this way. A curator still has an old machine's address.
- **What happens.** `status` exits with 0, and calls the lab well. A dropped node confirms a withdrawal and a deposit. 12 s later a gateway that is cut off with a remaining node covers the lab, gives the withdrawn hit, and lacks the new deposit. If only one old machine boots, both changes are refused.
- **0.5.0** has it too.
- **Cause.** The remaining nodes refuse to be a second copy for a caller that they do not list (`is_unlisted`, `crates/lab/src/peer_service.rs`). But the two dropped nodes list each other, and need no third. Neither remaining node dials them, and each vouches alone.
- **A sound fix.** Let a node vouch as one of a smaller lab only once at most one of its unlisted callers is left, the others being revoked or called stopped. It also helps if a node tells an unlisted caller so, and that then holds changes, but a cut defeats that. The directory's list of a lab's keys would end it with OP1.
- **Probe.** `two_dropped_nodes_confirm_changes_together.py`

## Tests

[`two_dropped_nodes_confirm_changes_together`](../../checks/probes/freshness/two_dropped_nodes_confirm_changes_together.py) is expected to fail.
