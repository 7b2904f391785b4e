# R36: An error about a table's proteins gave a line of the run

An independent tester of the readers' fixes found it with [R34](R34-table-is-judged-as-a-library.md).

## How it showed

A row had only decoys in one column of proteins, and an unrelated target in another. The error quoted both cells, but gave the line of the spectrum, and not of the row.

## Cause

A fault of a row's cell is reported at its spectrum, and did not name the row.

## Fix

Every such fault begins with its line of the table. With that alone, a match that two rows repeat had two different faults, which were reported as several peptides. So a spectrum keeps its first fault.

## Tests

`proteins_that_contradict_each_other_are_blamed_on_their_row`, `a_fault_that_two_rows_repeat_is_still_named`, and the probe `contradicting_proteins_are_blamed_on_the_run`.

## Cost

None.
