# U74: A table whose ranks count from 0 had its second-ranked matches deposited

An independent tester of clients and files found it.

## How it showed

Each spectrum had a row of rank 0 and one of rank 1. Where the latter had the lower q-value, it was saved in place of the first (FILE-8). 0.3.0 has it too.

## Cause

The readers of tables and of pepXML kept every rank up to 1.

## Fix

A run's ranks count from 0 if one of its spectra has both 0 and 1, in any order, and whether or not they pass the cut (`formats/identifications/ranks.rs`). All its rows of rank 1 then go, before q-values are estimated. A 0 alone is not enough, since some tools write it for a match that they have not ranked. If only a few spectra have both, the file is refused ([U102](U102-stray-rank-of-zero-drops-a-run.md)).

## Tests

`where_ranks_count_from_zero_one_is_the_second`, `a_rank_of_zero_takes_nothing_from_another_run_or_without_a_rival`, and the probe `ranks_from_zero_let_second_matches_pass`.

## Cost

Reading takes 16 bytes more for each spectrum, and room in a hash table. If no spectrum of a run has both ranks, both are taken for the first, as in mzIdentML. A run that 0.3.0 misread so has other entries now, and needs `--replace`, also if it was lost.
