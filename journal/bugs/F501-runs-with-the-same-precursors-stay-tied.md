# F501: `lab watch` ties a new run to an old neighbour that has the same precursors

Found by the developer who tried to fix [F481](F481-runs-without-scan-numbers-stay-tied.md). It is fixed.

## How it shows

A new `qc.mgf` lies beside an old `qc.mzML`, and is then renamed. The two have most of their precursors in common, as runs of a targeted method do, or large ones with coarse precursors.
The new run is left as a repeat, or as withdrawn if the old one is (`checks/probes/watch/watch_ties_runs_with_the_same_precursors.py`). It is named, and `deposit` publishes it.

## Cause

A file with the same name, the same precursors and other peaks may be a copy whose peaks were computed anew.

## What was tried

The peaks are now compared, but cannot decide alone. Of 32 real runs whose isotopes were added up, 24 no longer had their own fingerprint
([F500](F500-reprocessed-copy-taken-for-a-new-run.md)). Such copies would revive withdrawn runs, which is worse.

## Fix

[The watcher asks](../watcher-asks.md). Such a file is held, and is deposited once `lab approve` has answered. `checks/probes/watch/watch_ties_runs_with_the_same_precursors.py` fails with release 0.2.0, and passes now.
