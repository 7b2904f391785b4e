# K4, K5, K6, K10: A copy of a run is saved as a second deposit

They were found by an independent tester of the known issues. K4, K6 and K10 are what [F1341](F1341-watched-copy-races-a-deposit-by-hand.md), [F500](F500-reprocessed-copy-taken-for-a-new-run.md) and [F312](F312-unrecorded-old-upload-is-duplicated.md) left. They are open.

## How it shows

Counts and hits with `distinct: spectrum` double. None needs a fault.

- K4: a run is deposited by hand while `lab watch` sends a copy to another node.
- K5: `deposit` gets the same library in gzip, or the same run as MGF after mzML.
- K6: `lab watch` finds a copy, with peaks that were computed anew, of a run that came by hand.
- K10: the commands of 0.2.0 and 0.3.0 deposit the same run, in either order.

## Suspected cause

A node waits only for its own uploads (`lab/curators/arrivals.rs`). A plain `deposit` is compared only with deposits of 0.2.0, and the lab samples peaks but no rows of peptides (`lab/curators/samples.rs`).

## Leads

The command could ask about a whole copy, and an upload of the watcher could wait for those at peers. Plain HTTP must go on giving other bytes a new number.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `watch/copy_at_another_node_is_saved_too.py`
- `storage/copy_by_hand_is_a_second_deposit.py`
- `watch/reprocessed_copy_of_a_run_by_hand.py`
- `upgrades/old_client_doubles_a_run.py`
