# K20: A table's row is saved on another peptide's spectrum

It is what is left of [F563](F563-a-few-foreign-rows-pass.md), as the developer of [the check of ions](../dialects.md) recorded. It is [an inherent limit](../../docs/reference/inherent-limits.md).

A table mixes in rows of another run, and does not name its runs. A row is saved if it has the mass and four ions of the spectrum of its number. About one foreign row in a thousand has the mass.
Of shuffled isomers 7% have the ions, a third at 0.5 Da, and all pass with `--skip-ion-check`.

## Why it has no full cure

The probe's table has twenty true rows, two that fit no spectrum, and an isomer that shares about half of its ions with the spectrum. The same bytes can be the run's own table, with two slips and one of the wrong matches that a cut at 1% lets through.
`--skip-invalid` promises to save that table, and without the flag it is refused already. To demand more ions would lose [true matches](K26-true-matches-are-lost.md).
0.2.0 refused a table for three rows that lay far from their spectra. That guard would not catch this one, which has two.

## Tests

`foreign_row_with_four_ions_is_saved.py` is expected to fail.
