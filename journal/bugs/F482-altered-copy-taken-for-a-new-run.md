# F482: `lab watch` takes a copy with other scan numbers and other precursors for a new run

Found by the developer who fixed [F461](F461-new-runs-tied-to-an-old-file.md), whose fix caused it.

## How it showed

A converter both numbers the scans anew and moves most precursors by more than 0.0001 m/z. Its copy lies beside the run, and is then renamed and
gets its own table. It is a second deposit. It revives a withdrawn run if it has never had the name under which that was sent
(`checks/probes/watch/watch_takes_an_altered_copy_for_a_new_run.py`).

## Cause

Both signs by which `watch/precursors.rs` told two runs apart were there.

## Fix

Files with the same peaks are one run, whatever their scans and precursors. [F480](F480-late-copy-taken-for-a-new-run.md) says how they are compared, and what that costs.

## Tests

`the_same_peaks_show_one_run_whatever_the_scans_and_precursors` in `watch/copies.rs`.
