# U111: A weak run of a merged file was told to replace another

An independent tester of the fix of [U97](U97-stricter-table-doubles-a-run.md) found it. That fix caused it, and it was never in a release.

## How it showed

A run y with 20 matches shared 12 peptides, and no spectrum, with the 100 of x. It was told to add `--replace=1`, which erases x.

## Cause

The lab compared only peptides, and asked if half of the smaller of the two was in the other.

## Fix

The fix of [U97](U97-stricter-table-doubles-a-run.md) is undone. Runs that the titles name also have origins of their own now ([U91](U91-runs-of-a-merged-file-count-as-one.md)).

## Cost

U97 is open again.

## Tests

`a_small_part_of_a_file_is_not_taken_for_another_by_its_peptides`, and the probe `weak_run_is_taken_for_its_neighbour`.
