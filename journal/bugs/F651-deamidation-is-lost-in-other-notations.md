# F651: a listed deamidation is still lost beside another one, or in some notations

Found by a tester of the fix of [F643](F643-listed-deamidation-is-still-lost.md), of which it is the rest.

## How it shows

The peptide is saved without a deamidation that its row lists, and without an error:

- the modified peptide `AN[115]N…` beside `2N(0.984016), 3N(0.984016)`;
- the modified peptide `AM[Oxidation]N…` beside `3-UNIMOD:7`, or beside `M2(15.995); N3(0.984)` in `PTM`;
- `AM[Oxidation]R…` beside `Citrullination`, which has the same mass.

## Cause

These lists are not applied to the sequence. `Peptide::check_deamidation` knows only a few spellings, and asks whether the peptide has a deamidation, not how many.
The missing 0.984 Da then pass for an isotope error.

## The fix

No cell is searched for words any more. A row with a cell of modifications that is not read must prove that its peptide is complete: by its engine's calculated mass, or else by a precursor within 0.5 Da. See [dialects.md](../dialects.md). A list in a known notation is now applied beside a modified sequence too.

## Tests

`checks/probes/readers/deamidation_is_lost_in_other_notations.py`, which fails with 0.2.0, `a_modification_that_only_an_unread_cell_has_is_not_passed_over` and `a_list_adds_what_the_sequence_lacks`.
