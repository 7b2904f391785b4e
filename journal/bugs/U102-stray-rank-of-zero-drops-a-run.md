# U102: One row of rank 0 dropped all the other matches of its run

An independent tester of the readers' fixes found it. It is a regression from the fix of [U74](U74-ranks-from-zero-let-second-matches-pass.md), and was never released.

## How it showed

A made-up table had 20 spectra of rank 1, and repeated one match with rank 0. One spectrum was saved, with no word of ranks (FILE-8).

## Cause

One spectrum with both ranks decided that the whole run counts from 0.

## Fix

The file is refused if a run has such a spectrum, but most of its spectra with rank 1 have no rank 0. The message names `--column rank=none`.

## Tests

`a_stray_rank_of_zero_does_not_drop_the_rest_of_its_run`, and the probe `stray_rank_of_zero_drops_a_run`.

## Cost

Reading takes 8 bytes more for each spectrum. A pepXML that is refused so must be corrected. If at least half of those spectra have a rank 0, all rows of rank 1 still go as second ranks, and are not counted in a report.
