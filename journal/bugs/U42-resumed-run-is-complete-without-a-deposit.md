# U42: A resumed `identify` is complete and even, though it lacks a deposit and a lab

Found by an independent tester of the clients.

## How it showed

The first try fails after its last batch, at a FASTA file that is cut. One lab then deposits, and another joins. The repeated command lacks both deposits, is not uneven, and has the new lab in neither list.

## Cause

`uneven_coverage` came only from comparing batches with each other, and no later batch was left.

## Fix

The batches that a run has kept are also compared with what the mesh holds at its end (`checkpoint/resuming.rs`). If that is more, the run is uneven and warns, and a new lab is covered at 0. The page calls such a run uneven too.

Searching those batches again was weighed. But some lab of a large mesh deposits every second, so no run could ever be resumed.

## Tests

`resumed_run_is_complete_without_a_deposit.py`.
