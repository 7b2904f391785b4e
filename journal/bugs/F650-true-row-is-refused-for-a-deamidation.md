# F650: a row that is right can be refused for a deamidation that its list seems to name

Found by a tester of the fix of [F643](F643-listed-deamidation-is-still-lost.md), which caused it.

## How it shows

These rows were saved rightly before that fix. Now each gets "the listed modification … does not fit its sequence":

- `AN[+2.9883]…` or `AN[117]…` beside `Deamidation 18O (N)`. With `UniMod:366` in the sequence it is saved.
- `AR[Methyl]…` beside the site probability `AR(0.984)…`. With 0.974 it is saved.
- `AM[Oxidation]…` beside `variable modifications` that list what was searched for, as in `Oxidation (M);Deamidation (NQ)`.

## Cause

`Peptide::check_deamidation` looks for pieces of text in the list, and then wants a modification of about 1 Da in the peptide. One with heavy oxygen has 3 Da.

## The fix

No cell is searched for words any more. A row with a cell of modifications that is not read must prove that its peptide is complete: by its engine's calculated mass, or else by a precursor within 0.5 Da. See [dialects.md](../dialects.md).

## Tests

`checks/probes/readers/true_row_is_refused_for_a_deamidation.py`, which fails with 0.2.0, and `a_remark_on_a_complete_sequence_is_no_fault`.
