# W210: A node that was taken out of `peers` gave withdrawn deposits across a cut

[The handover](../a-move-is-a-handover.md) had left this case, and an independent tester staged it.

## How it showed

One node of two was cut off with a gateway, so the lab could confirm nothing. Its operator took that node out of `peers`. Deposits and withdrawals were then confirmed, and 11 s later the gateway still covered the lab as it was.
The same happened at a new node that took its place.

## Cause

A node of two vouches alone, since it takes itself for one of the two disks of every change. Only corrections waited for it.

## Fix

Every change now waits, with the handover's 503 and its line in `status` (`lab/unlisted_nodes.rs`). The separate 409 for corrections is gone.

- A new peer may never have met the dropped node. So a node that has dropped one takes no link from the others meanwhile, and is nobody's second copy.
- A node vouches together with all its peers but one. If two of them are left and nobody is new, it thus hears of every change. So a lab that shrinks from three to two waits for nobody, where it had refused corrections.

| Option | Verdict |
|---|---|
| Confirm a change once every gateway has it | It needs no operator, but adds a wait to every later change, and one gateway that is down stops the lab |
| Wait for callers that were never listed too | One call with a spare key would stop the lab, and so would a new node until the others list it. So only the guide sees to it that they do |

## Tests

The probes `node_taken_out_of_peers_is_covered_across_a_cut` and `node_swapped_in_peers_is_covered_across_a_cut` failed without the fix. `lab_of_three_sheds_a_node_by_itself` shows that the rule is no wider than it must be.
