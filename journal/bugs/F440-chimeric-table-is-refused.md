# F440: a chimeric search's own table was refused as another run's

Found by a tester of the clients' fixes. The fix of [F366](F366-table-of-another-run.md) caused it.

## How it showed

It was seen in the code, and then staged. A table gave a spectrum one match that fits, and two of other precursors, without ranks. It was refused even with `--skip-invalid`.

## Cause

The matches that fit were counted by spectrum, and those that contradict by row.

## Fix

Each spectrum counts once. One that has a match of its own precursor and charge is judged by that.
That excused too much. Since [F460](F460-merged-table-passes-again.md) it holds only for matches in the spectrum's isolation window.

## Tests

`the_further_matches_of_a_chimeric_spectrum_do_not_count_against_its_table` in `formats/tests/formats/foreign_tables.rs`.

## Cost

A search with wide windows is still refused if the best match of most spectra is not of their stated precursor. Those matches could never be deposited, so filter them out.
To let a table pass once more fit than chance explains was rejected: a merged table of several unnamed runs would then pass, with its wrong peptides.
