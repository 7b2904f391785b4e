# F570: `lab watch` left a file as a repeat although the lab had none of its identified spectra

Found by a tester of the fix of [F480](F480-late-copy-taken-for-a-new-run.md), which caused it.

## How it showed

A merged MGF of two runs was deposited with the table of one. Then the other came with its own table, and was left as "deposit N already".
So was a merged file or a library of which 60% was from a deposited run (`checks/probes/watch/watch_leaves_a_run_that_was_never_deposited.py`).

## Cause

A file was a repeat if most of its spectra were in an earlier file. But only the identified spectra of that file were deposited, and the rest of the new one may be new.

## Fix

A fingerprint now counts its file's spectra. The peaks show a repeat only if both files have the same number, and most of them are alike (`watch/fingerprint.rs`).
A conversion keeps that number, and a part or a merged file does not. What counts as withdrawn is unchanged.

## Tests

`neither_a_part_of_a_file_nor_a_merged_file_is_its_copy` in `watch/state/tests.rs`.

## Cost

An excerpt of a live run is a second deposit, as it was before F480's fix, unless a name or a neighbour ties it to the run. So is a copy whose converter dropped or doubled
spectra. That is part of [F500](F500-reprocessed-copy-taken-for-a-new-run.md).
