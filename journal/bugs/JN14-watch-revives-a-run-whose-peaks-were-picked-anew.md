# JN14: `lab watch` revives a withdrawn run whose peaks were picked anew

Found in 0.5.0 by a reading of the journal, the tests and the documents.

A withdrawn run was converted again with another peak picker, under another name. `lab watch` deposited it, where 0.4.0 had held it.

## Cause

Only peaks and the run's name were compared.

## Fix

A scan also has a hash of its number, its retention time and its precursor. If five match those of a withdrawn or retired deposit, every upload is asked.

## What it cost

10 more bytes for each scan that has a number and a time. After a withdrawal, another run of a targeted method with a fixed cycle may get the question too.

## Tests

- The probe [`watch_revives_a_run_whose_peaks_were_picked_anew`](../../checks/probes/watch/watch_revives_a_run_whose_peaks_were_picked_anew.py)
- `scans_whose_peaks_were_picked_anew_are_known_by_their_times` in `crates/library/src/spectrum_hashes/tests.rs`
