# TT3: A further node ends a handover in a silent peer's place, so `complete` answers show a removed disease

Found in 3c88e3ac by the tester of the fixes of tips and handovers. It is what the fix of TO1 leaves.

## How it shows, and why

- **Promise.** `operating.md`: "In a lab of three, the other two must have done so too." MOVE-1 and CTX-3.
- **It takes** one partition, and the guide's steps. Nodes a and b lose the directory and node c. The operator moves a, and `join` rightly exits with 3 and names b. Since the lab still confirms nothing, the operator adds a node d with `--add-node`, which lists all three. Nobody says that a machine is stopped.
- **What happens.** Once d runs, the handover ends, and so does c's hold for the old a. The lab confirms a correction that removes a disease. 12 s later both gateways, which have the directory, show that disease in `complete` answers and find the deposit by it. That was so in 40 searches of 40.
  Without d, the correction is refused. Unlike in OP1, d is nobody's second copy: the two that confirm do not list it.
- **0.5.0** has it too, and needs no further node (TO1).
- **Cause.** `unaware_of_revocations` (`crates/directory/src/client/spreading.rs`) returns as soon as `aware.len() >= peers`. It counts any node of the lab that has checked in, so c and d pass for b and c. The old a and b go on vouching for each other.
- **Probe.** `further_node_ends_a_handover_for_a_silent_peer.py`

## Fix

Nothing is counted any more. The registrar adds the live keys of the lab's other nodes to the handover's list, and the handover waits until each has checked in with the revocation or is revoked too. The hold for a dropped node waits likewise for the nodes that have dialled this one. See [the guards for a change of nodes](../guards-for-a-change-of-nodes.md).

## Cost

The handover's list has a new kind of entry. A node of 0.5.0 takes it for a gateway, so the replicas leave it out. If those are of 0.5.0 too, and only the registrar is newer, such a handover waits for the operator.

## Tests

`a_handover_in_a_lab_of_three_waits_for_both_other_nodes`, and the probe [`further_node_ends_a_handover_for_a_silent_peer`](../../checks/probes/freshness/further_node_ends_a_handover_for_a_silent_peer.py).
