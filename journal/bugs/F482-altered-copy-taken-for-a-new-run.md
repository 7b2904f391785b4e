# F482: `lab watch` takes a copy with other scan numbers and other precursors for a new run

Found by the developer who fixed [F461](F461-new-runs-tied-to-an-old-file.md), whose fix caused it. It is open.

## How it shows

A converter both numbers the scans anew and moves most precursors by more than 0.0001 m/z. Its copy lies beside the run, and is then renamed and
gets its own table. It is a second deposit. It revives a withdrawn run if it has never had the name under which that was sent
(`probes/watch_takes_an_altered_copy_for_a_new_run.py`).

## Cause

Both signs by which `watch/precursors.rs` tells two runs apart are there.

## Why it is open

The fix of F461 is kept. That bug needed only a working name that is used again, and then held back every later run. This one needs such a converter and
a renaming that parts the copy from its run. Comparing the peaks has not been tried.
