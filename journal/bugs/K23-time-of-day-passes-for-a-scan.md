# K23: A time of day passed for a scan

The developer of [the check of ions](../dialects.md) recorded it. With `--skip-ion-check`, the row of scan 30 was saved on a spectrum titled `HeLa_14.30.30`, if the masses agreed. Release 0.2.0 refused it.

## Cause and fix

The rule that counted a run's titles with unequal numbers had been deleted from `formats/src/numbered_names.rs`. It is back, for runs and for tables: short numbers are no scans if most of the run's titles have two unequal ones.

## Tests

`a_time_of_day_is_no_scan`, and the probe `time_of_day_passes_for_a_scan`. The fix costs nothing, and such a spectrum is still found by its title.
