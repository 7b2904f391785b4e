# Z6: Withdrawing a replacement left the first reading searched

An independent tester of replacements found it. It is a gap in the fix of [K9](K9-interrupted-replacement-stays-double.md), which did not cause it: 0.3.0 doubles that run too.

## How it showed

A node of three died during `--replace` with another table, once a peer had the file. The peers searched both readings. Withdrawing the second succeeded, and the first stayed searched.

## Cause

The `Meant` mark, which ties other files to the deposit that they replace, was only on the node that died.
The simulation excused a doubled run after any lost disk, and judged it only once all nodes were back.

## Fix

A replacement's file is offered to the peers only after a second ledger has the marks. The simulation's excuses now hold only once two ledgers are lost, or a lab's only one.

## Tests

The quick test is `peers_finish_a_replacement_by_other_files_if_its_node_dies_as_soon_as_they_have_them`, and the probe is `withdrawal_of_a_replacement_leaves_the_first_reading`.

## Cost

A replacement waits for one more comparison with a peer, and for that peer's disk. The time was not measured.
