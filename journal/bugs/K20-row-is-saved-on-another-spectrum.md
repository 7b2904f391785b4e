# K20, K23: A table's row is saved on another peptide's spectrum

They are what is left of [F563](F563-a-few-foreign-rows-pass.md) and [F210](F210-other-dates-taken-for-a-scan.md), as the developer of [the check of ions](../dialects.md) recorded. They are open.

| Id | How it shows | Cause |
|---|---|---|
| K20 | A table mixes in rows of another run, and does not name its runs. A row is saved if it has the mass and four ions of the spectrum of its number. Of shuffled isomers 7% pass, a third at 0.5 Da, and all with `--skip-ion-check` | `formats/src/identifications/checks.rs` refuses a table only if most of its rows do not fit |
| K23 | With `--skip-ion-check`, the row of scan 30 is saved on a spectrum titled `HeLa_14.30.30`, if the masses agree. Release 0.2.0 refused it | The rule that counted a run's titles with unequal numbers was deleted from `formats/src/numbered_names.rs` |

`HeLa_2024.11.11.2` was also thought to pass for scan 11. We could not reproduce that. It was refused as a possible date by itself, among other days of its run, and among other runs.

## Leads

K23 needs only its old rule back. For K20, F563 says why no reader can tell every foreign row from a wrong match. But 0.2.0 refused a table for three rows that lay far from their spectra, and that guard is gone.

## Tests

`foreign_row_with_four_ions_is_saved.py` and `time_of_day_passes_for_a_scan.py`.
