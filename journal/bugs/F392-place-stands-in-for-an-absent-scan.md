# F392: a row for a scan that the run lacks went to the spectrum in that place

Found by a tester of an earlier fix.

It is what the fix of [F311](F311-place-beats-a-doubtful-scan.md) left.

## How it showed

A run had two isomers, titled `HeLa_01.3.3.2` and `HeLa_01.4.4.2`. A pepXML named `start_scan="2"`, and its peptide was put on scan 4. 8bd944f refused the row.

## Cause

A spectrum whose title is in doubt has no scan, so `start_scan` is taken as a place. That was refused only if another spectrum had the row's number in its title.

## Fix

A place no longer finds a spectrum whose title may name another scan (`identifications/locate.rs`). Places still work where the titles show that their numbers are no scans:
if there are over nine titles to a number, as with a date, or if most have two different numbers, as with a time of day.

## Tests

`a_place_does_not_stand_in_for_a_scan_that_the_run_may_lack` in `dated_titles.rs`, and `checks/probes/readers/place_stands_in_for_an_absent_scan.py`.

## Cost

Rows that give only a place are refused if the title there has a date such as `2024.5.5`, and fewer than ten titles are the same up to the end of that date.
That is so in a very small run, and in any run with titles such as `spectrum17_2024.5.5`. The error says what to do.
SCIEX's titles were refused too, until [F457](F457-early-sciex-cycles.md) was fixed.
