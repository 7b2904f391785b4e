# JN24: A USI whose data set is not yet public leaves the lab with its run's name

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** A USI with a real accession that is not yet public leaves the lab with its run's name, by default.

## Cause

`crates/spectra/src/usi.rs` can check only the form.

## As the tester of suspected losses staged it

`mzspec:PXD099999:patient7:scan:1` leaves a guarded lab with each hit, and `deposit` says nothing.

## The fix

A guarded lab takes the USIs of public collections out of a new deposit, and says so in the receipt, unless the upload has `--keep-usi`, `--publish-usi` or the header `SpectraMesh-Usis: keep`. Other USIs never leave, so they stay for `lab entry`. A file that the lab knows is read with and without them, so it confirms or restores its deposit as that was made.

**Cost.** Deposits from before keep their USIs. A known file with such USIs may be read twice more. `--publish-usi` of 0.5.0 does not send the header, so it only gets the warning.

## Tests

- [`unpublished_usi_leaves_a_guarded_lab`](../../checks/probes/access/unpublished_usi_leaves_a_guarded_lab.py)
- `a_deposit_gets_its_usis_only_by_a_replacement_that_asks_and_then_keeps_them` in `crates/cli/tests/federation/access.rs`
