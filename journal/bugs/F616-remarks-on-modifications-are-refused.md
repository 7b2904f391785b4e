# F616: a `PTM` column that added nothing to the peptide got its row refused

Found by a tester of the fix of [F534](F534-msfragger-table-loses-deamidation.md), which caused it.

## How it showed

The column had `FALSE`, `Carbamidomethylation` for a fixed modification, or `M57(Oxidation)` or `Oxidation,M2` beside a sequence that showed the oxidation
(`checks/probes/readers/remarks_on_modifications_are_refused.py`).

## Cause

It was read as strictly as `modifications`, although it often only remarks on the sequence.

## Fix

Such a list that cannot be read is passed over if the sequence shows as many modifications (`Peptide::with_further_list`). Denials and sites do not count.
Nor does carbamidomethylation beside a bare sequence, since the check of the mass finds it if it is missing. Any other modification beside a bare sequence is still a problem.

## Tests

`a_remark_on_a_complete_sequence_is_no_fault` in `formats/tests/formats/table_rows.rs`.

## Cost

The modifications of such a list are counted, and not compared with the sequence's.

See [F643](F643-listed-deamidation-is-still-lost.md) for the deamidations that this lost.
