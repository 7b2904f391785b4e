# U70: The decoys of an mzTab were deposited if their column had the scope of a run

An independent tester of clients and files found it.

## How it showed

ANN-SoLo and HOMS-TC mark decoys in `opt_ms_run[1]_cv_MS:1002217_decoy_peptide`, and write `null` for `accession`. `deposit --identifications` exited with 0, and searches gave the decoys as hits (FILE-5, FILE-8). 0.3.0 has it too.

## Cause

`formats/identifications/dialects.rs` knew optional columns only under `opt_global_`. The guard against an unknown column of decoys was off for mzTab, which counted as an engine's table.

## Fix

An optional column is known under any scope (`as_global`), also that of ranks. If each run has a column of decoys, a mark in any of them counts. `is_decoy`, `decoy` and `target_decoy` are known as optional columns too. The guard holds for mzTab, whose writers add what they like.

## Tests

`an_mztabs_decoys_are_known_in_a_column_of_any_scope`, and the probe `mztab_decoys_of_a_run_are_saved`.

## Cost

An mzTab whose only column about decoys has an unknown name is refused until `--column` says what it is. Of several columns of ranks or q-values, one for each run, only the first is read. A run that 0.3.0 misread so has other entries now, and needs `--replace`, also if it was lost.
