# W170: Libraries and tables were misread in silence

Two studies of 0.4.0 found these, with files as real tools write them. [The changelog](../../CHANGELOG.md#files) lists every kind, and [the journal](../fifth-revision.md) has the decisions.

## How it showed

The worst was that a library's entry kept a precursor that was not its peptide's. Searches missed 16 of 82 entries of a real MSP, and 54 of 59 of a real blib. Others saved a label that the peptide lacked, decoys,
matches that their table had rejected, or only a part of a file's peaks or rows. None gave a warning.

## Cause

Only a run's matches got their peptide's m/z, and only they were cut by q-values. The others were rules that held for one engine or one format, such as the sum of two masses only in Comet's list.

## Fix

The readers have revision 5. Each rule now sits where every format passes: in `record.rs` for an entry, and in `peptide/placing.rs` for a modification.

## Tests

`library_entries.rs`, `stacked_masses.rs`, `peak_lines.rs`, `peptideshaker.rs`, `verdicts.rs`, `parquet_tables.rs` and `databases.rs` in `crates/formats/tests/formats`. The probe `deposits_of_040_are_restored` has the release itself make the deposits.
