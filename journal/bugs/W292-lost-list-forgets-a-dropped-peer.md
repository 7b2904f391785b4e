# W292: A node that lost `peers.json` forgot a peer that was dropped

## How it showed

As in [W210](W210-dropped-node-is-covered-across-a-cut.md), but the node that stayed lost that file, as with its `data_dir`. It then confirmed changes, and 11 s later the gateway behind the cut still covered the lab as it was.

## Fix

The list also lies beside the policy, like the tip and the withdrawn hashes. A node starts with the callers of both, and writes again the one that is lost.
A node that loses both has lost its key too. Its successor begins with a handover, which a cut-off gateway keeps open until the curator says that the old machines are stopped.

We did not ask the directory for the lab's nodes. It forgets them when its replicas restart, and a new node would wait for a peer that was stopped before it came.

## Tests

The probe `node_that_loses_its_list_forgets_a_dropped_peer` failed without the fix.
