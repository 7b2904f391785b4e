# F617: a merged MGF that was named after one of its runs lost the other's rows

Found by a tester of the fix of [F484](F484-runs-named-only-in-titles.md), which caused it.

## How it showed

`a.mgf` had the titles `a.17.17.2` and `b.18.18.2`, and its table had `a.raw scan=17` and `b.raw scan=18`. The rows of `b` were problems
(`checks/probes/readers/own_rows_are_taken_for_another_runs.py`).

## Cause

No title had a run just as the table wrote it, so the file's name chose one run.

## Fix

In a file whose titles show several runs, a row also gets a spectrum whose title has its run in another form, unless the table has several runs of that name.

## Tests

`a_merged_file_may_be_named_after_one_of_its_runs` in `formats/tests/formats/run_names.rs`.

## Cost

None.
