# F565: peptides of unknown mass let another run's table pass

Found by a tester of the clients, who read the code.

## How it showed

Another run's table stated no precursors, and most of its peptides had a label of unknown mass, such as `K[My label]`. With `--skip-invalid` those were all saved on the wrong spectra,
with a warning of their mass, although every match that could be checked contradicted its spectrum.

## Cause

The rule of [F366](F366-table-of-another-run.md) counted every entry as a match that fits, even if nothing of it had been checked.

## Fix

In a run's own table an unknown label weighs the same every time. So a match with neither a precursor nor a known mass counts as fitting only if at least one other such match, and 2% of them all,
lack the same mass to the dalton (`identifications/foreign.rs`). Otherwise it counts for neither side. The rule changes no entry, and refuses only tables that already had a problem.

## Tests

`peptides_of_unknown_mass_vouch_for_a_table_only_if_they_lack_the_same_mass` in `formats/tests/formats/foreign_tables.rs`.

## Cost

A run's own table can be refused if it has faulty matches, and nearly all others have unknown masses that vary. Give it a column `precursor_mz`.
A foreign table in which nothing at all can be checked still passes, with its warnings ([F563](F563-a-few-foreign-rows-pass.md)).

See [F641](F641-own-table-is-taken-for-another-runs.md), which has since been fixed.
