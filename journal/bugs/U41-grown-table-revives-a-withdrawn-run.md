# U41: The same command revives a withdrawn run once its table has grown

An independent tester of the clients found it in 0.3.0.

## How it showed

Two runs share a table, and one is withdrawn. A third run's rows are added, and the command is repeated. The q-values move, so one more match of each old run passes. The withdrawn run is searched again, and the live one is doubled.

## Cause

A run was known by the digest of its file and the whole table, or by its exact entries. Nothing stood for the run itself.

## Fix

The command sends the digest of the run's own file. The record keeps eight bytes of it, in the second half of `converted`. That outlasts a withdrawal and a lost disk, and needs no further write.
Another reading of a withdrawn or retired deposit's file is refused, unless it has `--replace=NUMBER`. For a live deposit of that file, the command is asked if the upload has half of its sampled peptides, or if the node lacks that deposit.

## What failed

We first noted the hashes of eight spectra at a withdrawal. That also stopped the replacement of a live deposit, so `kept_deposit_is_compared_with_nothing` failed.
We rejected a mark for each deposit, since nodes send each other all their marks whenever one is new, and the directory keeps only a million for a lab.

## Cost

- A run that was withdrawn for a wrong table or flag now needs `--replace=NUMBER`, as the guide has always said. The probe `superseding_refuses_a_valid_deposit` and the test `watch_never_brings_a_withdrawn_run_back` published such a file without it, which is this bug. Both now give the number.
- Converted bytes are known again by 64 bits. A node that goes back to 0.3.0 knows such a deposit only by its sources.
- The record lacks the file's digest if the command or a node of the lab was of 0.3.0. Such a run is still known only by its sources and its bytes.

## Tests

`a_grown_table_neither_revives_nor_doubles_a_run`, and the probe `grown_table_revives_a_withdrawn_run`.
