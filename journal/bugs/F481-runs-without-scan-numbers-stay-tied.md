# F481: `lab watch` ties a new run to an old neighbour unless their precursors clearly differ

Found by the developer who fixed [F461](F461-new-runs-tied-to-an-old-file.md), of which it is the rest. It is fixed.

## How it shows

A new `qc.mzML` lies beside an old `qc.mgf` that has no scan numbers, and is then renamed. If the old run is withdrawn, the new one is left as withdrawn,
and so are later ones that come the same way (`checks/probes/watch/watch_ties_runs_without_scan_numbers.py`). Without a withdrawal it can be left as a repeat.
Each is named, and `deposit` publishes it.

## Cause

Two files of one name are one run unless both their scans and their precursors contradict that. Without a scan number in common, or with half of
their precursors alike, as coarse ones may be, they do not.

## What was tried

Files with other peaks were taken for two runs, unless their precursors were alike at the same scans, in their values, or in their order.
A converter can change all of those, and its copy then revived a withdrawn run ([F585](F585-sorted-copy-revives-a-run.md)). That is worse, so the fix was undone.

A wider tolerance would not do. A converter may move a precursor to another isotope, and within that distance nearly every precursor of a full run has a partner in any other run.

Two runs that do have the same precursors are [F501](F501-runs-with-the-same-precursors-stay-tied.md).

## Fix

[The watcher asks](../watcher-asks.md). Such a file is held, and is deposited once `lab approve` has answered. `checks/probes/watch/watch_ties_runs_without_scan_numbers.py` fails with release 0.2.0, and passes now.
