# W241: A run had no reading after a restore, and nobody was told

The lab's simulation had excused it. A deposit's withdrawal outlasted the record of the replacement that had caused it: a ledger had lost that line, or a later disk came back after the number had gone to another file.
If no tip showed the loss, the lab gave the directory the withdrawal, and was covered with neither reading.

## Fix

The lab now reports a loss first, and is `damaged` until its curator accepts that. What is left after the acceptance is [an inherent limit](../../docs/reference/inherent-limits.md#restores). See [the design](../only-a-whole-replacement-takes-over.md).

## Tests

`a_withdrawal_that_outlasts_its_replacements_record_makes_the_lab_damaged`, and the schedules of `no_run_loses_its_last_reading_in_silence`.
