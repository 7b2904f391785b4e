# J34: One match of `Decoy_receptor_3` passes a search without decoys

An independent tester of the readers' fixes found it. It is a gap in [the fix of L14](L14-one-name-passes-a-search-without-decoys.md).

## How it shows

A table has neither q-values nor decoys, and one match of that protein. 299 of its 300 matches are saved at a q-value of 0.01.

## Cause

`may_name_a_target` takes any name with `decoy_` or `#` for unmistakable, and one such row turns the check off.

## Fix

A mark is unmistakable only on what looks like an accession, as in `DECOY_P02769` or `rev_sp|P1|A_B`. Beside a word it may be a part of the name, as in `TNF_decoy` or `Random_coil_1`, so the scores must bear it out.

## Tests

`a_name_in_words_does_not_vouch_for_a_searchs_decoys`, and the probe `decoy_receptor_passes_a_search_without_decoys`.

## Cost

A file that was cut at a score, has no q-values, and has only decoys like `DECOY_albumin` may now be refused. The error names `--prefiltered`.
