# B3: Python called a run complete, with a coverage that its hits contradicted

Found by the testers of 8bd944f.

## How it showed

A lab withdrew one deposit and made another while `client.identify` ran. The result said `complete`, and had confident matches from a deposit
that it called retired and from one beyond its count (`checks/probes/clients/python_run_hides_uneven_coverage.py`). By reading, `psms.tsv`,
`Identifications.to_pandas()` and the page's table did not show `stale_members`.

## Cause

`Coverage.common_to` kept the lowest counts and all retirements, and forgot that the batches had differed. The tables had a column only for missing labs.

## Fix

Python's coverage has `uneven` and `retired_meanwhile`, says so in its text, and raises an `UnevenCoverageWarning`. The rows of both pandas tables, of
`psms.tsv` and of the page's table have `status`, `stale_members` and `uneven_coverage`. `peptides.tsv` and `proteins.tsv` have the run's `status` and
`uneven_coverage`. The summary in words, which the terminal, the report and mzTab share, and the page's count of searched spectra say it too.
`psms.pin` has no such column, because Percolator would take it for a feature.

## Tests

`python/tests/test_coverage.py`, and `a_run_claims_only_what_every_batch_covered` in `crates/client`.

## Cost

The tables have more columns, at their ends. In a busy mesh most long Python runs raise the warning. Unlike the command, Python's `identify` does not search a batch again.

## Review

`test_no_format_hides_a_missing_lab` failed once, because the lab that it had stopped answered. The shell that had started the tests in the background exited just then, and
the kernel wakes the stopped processes of a group that is orphaned. The tests' mesh now has a session of its own.

The page did not call a run uneven if a restore fell between its batches and left the counts as they were. It now compares their eras, as the commands and Python do
(`test_a_run_across_a_restore_is_uneven_though_the_counts_are_the_same`).

That change was reviewed by reading, and nothing was found. The page compares era, counts and retirements, and every gateway writes those in the same order, so it calls no even run uneven.
