# U100: An mzTab's decoys were saved if `opt_global_is_target` marked them

An independent tester of the readers' fixes found it. 0.3.0 has it too.

## How it showed

The deposit of a made-up mzTab succeeded, and its decoy was a hit (FILE-5). So it was with `opt_global_label`.

## Cause

The guard against unread marks compared `is_target` with the column's whole name, scope included.

## Fix

`is_target`, `target` and `label` are known in any scope. An mzTab that has one, and no column of decoys, is refused until `--column` says what it is.

## Tests

`a_column_of_targets_is_asked_about_in_any_scope`, and the probe `mztab_column_of_targets_is_ignored`.

## Cost

Such an mzTab needs `--column decoy=none` if its column means something else. A run that 0.3.0 misread so has other entries now, and needs `--replace`.
