# I9: A run that was given twice passed the 1%

Found by an independent tester of scientific use.

## How it showed

`run.mgf` had 70 confident matches and none identified. With `run.mgf.gz` beside it, 140 were identified. The probe is `run_given_twice_is_identified`.

## Cause

The command took the files as they came. A copy doubles the targets of a list that has no decoy, which halves its q-values.

## Fix

Before it searches, `identify` compares the first 200 spectra of its files by precursor, base peak and total intensity. It refuses two files that share over half of them, and names both.
A digest of the bytes would miss another conversion. To compare whole files would read each twice, or refuse only after the budget was spent.

## Tests

`test_a_copy_of_a_run_is_refused_before_the_search`, in `python/tests/test_each_file.py`.

## Cost, and what is left

The start of each file is read twice. Copies within one file, or later in a merged file, were [I13](I13-copy-within-a-file-is-identified.md).
