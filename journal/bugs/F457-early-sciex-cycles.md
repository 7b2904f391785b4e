# F457: a SCIEX run with a few early cycles was refused with a table of places

Found by a tester of an earlier fix.

The fix of [F392](F392-place-stands-in-for-an-absent-scan.md) caused it.

## How it showed

An MGF had the titles `Locus:1.1.1.96.2` to `Locus:1.1.1.295.2`, and its pepXML numbered the spectra by their places. The deposit was refused.

## Cause

With a cycle under 100, such a title may be scan 1 of the run `Locus:1`. Ten titles of one number show that it is no scan, but there were only four. The others were not counted, since 100 cannot be a charge.

## Fix

Titles with the same run and the same two numbers now count, whatever follows (`add_lookalikes` in `identifications/numbered_names.rs`).
Titles of another form still count for nothing, so that a merged file does not bring F392 back.

## Tests

`the_early_cycles_of_a_sciex_run_are_found_by_their_places` in `dated_titles.rs`, and `checks/probes/readers/early_sciex_titles_refuse_their_places.py`.

## Cost

The first pass over a run keeps up to 100,000 more counters.
