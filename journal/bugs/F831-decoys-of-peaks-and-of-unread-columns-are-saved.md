# F831: Decoys of PEAKS, and those of a column that was not read, were saved as targets

## How it showed

A PEAKS row whose accession began with `#DECOY#` was saved. So were decoys that a plain table marked in `Decoy hit`, `decoy_flag`, `isReverse` or `is_target`, as in 0.2.0. Three more tables were right in 0.2.0:
one with mzTab's decoy column but no `spectra_ref` now saved its decoys, and those with `-` or `target+decoy` for a target were refused, with a flag that would have saved them.

## Cause

PEAKS's mark was not declared, and a column that no role names was ignored, whatever it was called.

## Fix

`#DECOY#` marks a decoy, and a colon parts PEAKS's proteins. A table that is no engine's and has no marks is refused if a column speaks of decoys, until `--column` says what that is. It is not guessed, since `is_target` means the opposite.
`Protein Accessions` and `Leading razor protein` name proteins in any table. A lone `T` under `is_decoy`, beside blanks, still means a target. Beside `F` it is an error.

## Tests

`a_decoy_of_peaks_is_left_out_unless_a_target_shares_its_peptide`, `a_column_that_may_mark_decoys_is_not_passed_over` and `the_marks_of_decoys_that_tools_write_are_read`, in `formats/tests/formats/unread_columns.rs`.
