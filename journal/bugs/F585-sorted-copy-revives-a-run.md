# F585: a copy without scan numbers revived a withdrawn run, although it had lain beside it

Found by a tester of the fix of [F481](F481-runs-without-scan-numbers-stay-tied.md), which caused it.

## How it showed

A converter picks the peaks anew, calibrates the precursors by 3 ppm, sorts by them, and writes no scans. Its copy lies beside the run, and is then renamed and gets a table.
It was a second deposit, and made a withdrawn run searchable again (`checks/probes/watch/watch_revives_run_from_a_sorted_copy.py`).

## Cause

That fix took two files of one name for two runs unless something showed that they were one. Such a copy shows nothing.

## Fix

That fix is undone. Files of one name are one run again, unless their peaks, their scans and their precursors all differ (`watch/copies.rs`).

## Tests

`a_copy_without_scan_numbers_stays_its_run_whatever_else_has_changed` in `watch/copies.rs`.

## Cost

F481 was open again, until [the watcher began to ask](../watcher-asks.md). It left a file and said so, which was the lesser harm.
