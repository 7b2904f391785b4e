# W231: A USI with a placeholder for its collection takes a run's name out of the lab

It is fixed.

## How it shows

An MGF has the title `mzspec:PXD000000:patient7:scan:1`, and every hit carries it. `PXD000000` is no data set, and public tools and their tests use it where they have no accession.
`mzspec:MSV_local:patient7:scan:1` leaves the lab too.

## Cause

`spectra/src/usi.rs` looks only at the first letters of the collection.

## Fix

A collection needs a number after its letters, and not only zeros. An accession that is real, but not yet published, cannot be told from a public one without asking its repository, so that case needs `--no-usi`.

## Tests

`placeholder_usi_names_a_private_run.py` failed before the fix.
