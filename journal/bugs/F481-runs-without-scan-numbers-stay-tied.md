# F481: `lab watch` ties a new run to an old neighbour unless their precursors clearly differ

Found by the developer who fixed [F461](F461-new-runs-tied-to-an-old-file.md), of which it is the rest. It is open.

## How it shows

A new `qc.mzML` lies beside an old `qc.mgf` that has no scan numbers, and is then renamed. If the old run is withdrawn, the new one is left as withdrawn,
and so are later ones that come the same way (`probes/watch_ties_runs_without_scan_numbers.py`). Without a withdrawal it can be left as a repeat.
Each is named, and `deposit` publishes it.

## Cause

Two files of one name are one run unless both their scans and their precursors contradict that. Without a scan number in common, or with half of
their precursors alike, as coarse ones may be, they do not.

## Why it is open

One sign alone would take more copies for new runs ([F482](F482-altered-copy-taken-for-a-new-run.md)), and so revive withdrawn ones, which is worse.
Comparing the peaks has not been tried.
