# U41: The same command revives a withdrawn run once its table has grown

An independent tester of the clients found it in 0.3.0. It is fixed for deposits that are made from level 16 on, and open for the others.

## How it showed

Two runs share a table, and one is withdrawn. A third run's rows are added, and the command is repeated. The q-values move, so one more match of each old run passes. The withdrawn run is searched again, and the live one is doubled.

## Cause

A run was known by the digest of its file and the whole table, or by its exact entries. Nothing stood for the run itself.

## Fix

The command sends the digest of the run's own file. From level 16, the record keeps eight bytes of it, in the second half of `converted`. That outlasts a withdrawal and a lost disk, and needs no further write.
Another reading of a withdrawn or retired deposit's file is refused, unless it has `--replace=NUMBER`. For a live deposit of that file, the command is asked if the upload has half of its sampled peptides, or if the node lacks that deposit.

## What failed

We first noted the hashes of eight spectra at a withdrawal. That also stopped the replacement of a live deposit, so `kept_deposit_is_compared_with_nothing` failed.
We rejected a mark for each deposit, since nodes send each other all their marks whenever one is new, and the directory keeps only a million for a lab.
We then recorded the file's digest at level 15 too. That caused [U75](U75-step-back-revives-a-withdrawn-run.md).

## Cost

- A run that was withdrawn for a wrong table or flag now needs `--replace=NUMBER`, as the guide has always said. Three tests published such a file, or doubled a live one, without a flag. They now expect the refusal first.
- That holds too while another reading of the file is live, since that one may lack what was withdrawn. `--beside LIVE` then needs `--replace=WITHDRAWN` as well, as the refusal says.
- An unconverted file that was withdrawn without a number has none to give. It is refused with any flag, and the refusal says to change the file.
- Converted bytes are known again by 64 bits.

## What is open

A record without the file's digest is still known only by its sources and its bytes. It lacks the digest if it was made:

- below level 16, or by the command of 0.3.0;
- while a peer ran 0.3.0, or had not been heard since the node started.

Such a record has no room that 0.3.0 ignores, and no record changes later. Likewise, nothing names the file of a conversion that was withdrawn by its digest after the lab had lost its record.
A record with the digest does not stop the command of 0.3.0 ([U94](U94-old-command-revives-a-run-with-an-origin.md)), or a node of 0.3.0 that is set up later ([U90](U90-late-old-node-revives-a-withdrawn-run.md)).

## Tests

`a_grown_table_neither_revives_nor_doubles_a_run`, `a_withdrawn_reading_comes_back_beside_a_live_one_if_both_are_named`, and the probe `grown_table_revives_a_withdrawn_run`.
The probe `run_from_before_level_16_is_revived` is expected to fail, also with `old_run`, and its control to pass.
