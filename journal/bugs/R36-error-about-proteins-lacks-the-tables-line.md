# R36: An error about a table's proteins gives a line of the run

An independent tester of the readers' fixes found it with [R34](R34-table-is-judged-as-a-library.md).

## How it shows

A row has only decoys in one column of proteins, and an unrelated target in another. The error quotes both cells, but gives the line of the spectrum, and not of the row.

## Cause

`judge_by_all_lists` words the fault as for a library, without the row's place. No fix has been tried.

## Tests

The probe `contradicting_proteins_are_blamed_on_the_run` is expected to fail.
