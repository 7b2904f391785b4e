# CO7: After a lab was shown a withdrawn file, its other nodes take those scans for ten more minutes

Found in 0.5.0 by the tester of the core.

A withdrawn file without hashes was shown at one node. Another node then saved a copy that came by plain HTTP.

## Cause

A node remembered for ten minutes that its peer had lacked the hashes.

## Fix

Every upload asks the peers that can be reached about each missing deposit that is not waived. What a peer has said before only excuses its silence, and not once the deposit has been marked as hashed since. The node that is shown the file gives the hashes to its peers before it answers, and answers 503 if it cannot write them.

## What it cost

One exchange with each peer for each upload, in a lab that has such a deposit.

## Tests

- The probe [`other_node_misses_the_shown_scans`](../../checks/probes/removals/other_node_misses_the_shown_scans.py)
- `every_node_knows_the_scans_of_a_file_as_soon_as_one_was_shown_it` in `crates/cli/tests/custody/hashes.rs`
