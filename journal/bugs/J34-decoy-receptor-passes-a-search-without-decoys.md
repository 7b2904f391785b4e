# J34: One match of `Decoy_receptor_3` passes a search without decoys

An independent tester of the readers' fixes found it. It is a gap in [the fix of L14](L14-one-name-passes-a-search-without-decoys.md). It is open.

## How it shows

A table has neither q-values nor decoys, and one match of that protein. 299 of its 300 matches are saved at a q-value of 0.01.

## Cause

`may_name_a_target` takes any name with `decoy_` or `#` for unmistakable, and one such row turns the check off.

## Tests

The probe `decoy_receptor_passes_a_search_without_decoys` is expected to fail, and its control to pass.
