# U110: After one run of a merged file was corrected, the next was told to replace it

An independent tester of the fix of [U96](U96-corrected-reading-comes-back.md) found it. That fix caused it, and it was never in a release.

## How it showed

A merged MGF had the fractions x and y, each with its own table. After x was corrected with `--replace`, y was told to add `--replace=2`, which erases x. They shared no peptide and no spectrum.

## Cause

The lab named the replacement of any removed reading of the file, with no comparison. Without `--run`, the origin was the whole file.

## Fix

The fix of [U96](U96-corrected-reading-comes-back.md) is undone. Runs that the titles name also have origins of their own now ([U91](U91-runs-of-a-merged-file-count-as-one.md)).

## Cost

U96 is open again.

## Tests

`another_part_of_a_file_is_not_taken_for_a_corrected_one`, and the probe `corrected_run_takes_its_neighbour`.
