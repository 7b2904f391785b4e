# F500: `lab watch` takes a copy whose peaks were computed anew for a new run

Found by the developer who fixed [F480](F480-late-copy-taken-for-a-new-run.md), of which it is the rest. It is fixed.

## How it shows

A converter changes the heights of the strongest peaks: it centroids profiles, adds isotopes up, or rounds to whole percents. Its copy is deposited, even if the run
was withdrawn, unless a name or a neighbour ties it to the run (`checks/probes/watch/watch_takes_a_reprocessed_copy_for_a_new_run.py`).

The same holds where the fingerprint has too little to go by: for spectra with under 8 peaks, for an excerpt of about a hundredth of a run, and for a run that left the folder before
this release saw it. And a copy of a live run is a second deposit if it has more or fewer spectra ([F570](F570-watch-leaves-a-run-that-was-never-deposited.md)).

## Cause

Only the heights tell two injections of one sample apart. A copy with other heights looks like another injection.

## What was tried

Fingerprints of 6 and 8 peaks, with 64 to 128 steps of height, were measured on real runs. Each knew about 2% of a typical run's spectra once isotopes were added up.
The coarsest already found ten times as many chance matches between two replicates as the one that is used.

The order of the precursors would outlast such a converter. It is not used for this, since a targeted method repeats it in every run, and one withdrawal would hold back all later ones.

## Fix

[The watcher asks](../watcher-asks.md). After a withdrawal, a file is held unless it was measured later, whatever its peaks. A copy of a live run is held for its peptides, within the limits that the journal states. `checks/probes/watch/watch_takes_a_reprocessed_copy_for_a_new_run.py` fails with release 0.2.0, and passes now.
