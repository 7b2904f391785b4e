# F804: `psms.tsv` deposited matches that it says are not identified

## How it showed

`identify` identified 189 spectra of a real run. Depositing the run with `psms.pin` or `results.mztab` saved those, and with `psms.tsv` it saved 228. 0.2.0 reads that table alike.
In another run, 7 of the 22 labelled matches that it would add were wrong, against 1 of the 227 that were identified.

## Cause

The table was read as any other, by its q-values. A weak match can have a low q-value.

## Fix

The table has a dialect, which leaves out every match whose verdict is not `confident`.

## Tests

`our_own_table_of_matches_gives_only_the_confident_ones`.
