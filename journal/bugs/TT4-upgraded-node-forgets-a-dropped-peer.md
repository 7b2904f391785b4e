# TT4: An unstarted peer still lifts the hold for a dropped node that was last heard under 0.5.0

Found in 3c88e3ac by the tester of the fixes of tips and handovers. It is what the fix of TC6 leaves.

## How it shows, and why

- **Promise.** MOVE-3 and REMOVE-1. `deposits.md`: if a new node takes a dropped one's place, the others "refuse deposits, withdrawals and corrections with 503".
- **It takes** TC6's scene, at a node that is upgraded while its peer is cut off. It then drops that peer, and lists two new machines, of which one has not started.
- **What happens.** The upgraded node confirms a withdrawal. 12 s later the cut-off gateway covers the lab, and gives the withdrawn hit. If the lab never ran 0.5.0, the withdrawal gets 503.
- **0.5.0** has it too (TC6).
- **Cause.** A caller that 0.5.0 saved has no `address`. `unlisted_among` (`crates/lab/src/unlisted_nodes.rs`) takes that for "has never answered", so any unknown address excuses it. Its `listed_among` shows that it has answered, and where it can be. By reading, a step back to 0.5.0 drops the addresses again when it next saves the list.
- **Probe.** `upgraded_node_forgets_a_dropped_peer.py`, with 0.5.0 in `SPECTRAMESH_LAST`.

## Fix

A caller with no address counts as having answered if it was ever listed. Only a silent address of that list excuses it.

## Cost

Nothing beyond the cost of TC6.

## Tests

`a_caller_that_an_earlier_release_saved_is_excused_only_by_an_address_of_that_time`, and the probe [`upgraded_node_forgets_a_dropped_peer`](../../checks/probes/upgrades/upgraded_node_forgets_a_dropped_peer.py).
