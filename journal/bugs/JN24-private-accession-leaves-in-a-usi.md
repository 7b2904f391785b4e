# JN24: A USI whose data set is not yet public leaves the lab with its run's name

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** A USI with a real accession that is not yet public leaves the lab with its run's name, by default.

## Cause

`crates/spectra/src/usi.rs` can check only the form.

## Proposed fix

A guarded lab keeps all USIs in until its curator chooses, as for sightings.

## As the tester of suspected losses staged it

`mzspec:PXD099999:patient7:scan:1` leaves a guarded lab with each hit, and `deposit` says nothing. Section 8 allows just that, so it has no probe.

## Tests

There is none yet: it was seen by hand, and no probe is written yet.
