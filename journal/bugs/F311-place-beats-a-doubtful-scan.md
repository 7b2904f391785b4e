# F311: a place in the file stood in for a doubtful scan

Found by the reviewer of an earlier fix.

The fix of [F210](F210-other-dates-taken-for-a-scan.md) caused it.

## How it showed

In the review of that fix. A run had two isomers, titled `a_1.2.2.2` and `a_1.3.3.2`. A pepXML named `start_scan="2"`, and its peptide was put on scan 3. At 8bd944f it went to scan 2.

## Cause

A spectrum whose title is in doubt has no scan. For spectra without scans, pepXML's `start_scan` is the place in the file, and scan 3 came second.
So the doubt was settled after all, against the title.

## Fix

If the row's number fits one spectrum as a doubtful scan, and another as a place, the row is refused with the error for a doubtful scan (`is_torn` in `identifications/locate.rs`).

## Tests

`a_place_in_the_file_does_not_stand_in_for_a_doubtful_scan` in `dated_titles.rs`. It also shows that places still work in a run with dated titles.

## Cost

In a run whose titles begin with `2024.5.5`, the row of the fifth spectrum is refused if it gives no title and another spectrum has its precursor.

## Review

By reading, the rule can only turn a match into a refusal, and only where neither a title nor a stated scan settles it. Nothing was found.
