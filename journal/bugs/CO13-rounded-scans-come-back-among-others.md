# CO13, JN9: Withdrawn scans come back if they are rounded and merged with others

Found in 0.5.0 by the tester of the core (CO13), and by a reading of the journal, the tests and the documents (JN9).

A tenth of a withdrawn library, with m/z at three decimals, was merged with new spectra. The file was saved with no question.

## Cause

The only hash that outlasted rounding could recur in a replicate, and so counted only from an eighth of a file.

## Fix

A finer hash of the same peaks counts singly. The coarse one also counts from five spectra and one in 64, which serves the deposits that 0.5.0 erased. No two of 32 real runs get a question by either: [the journal](../hashes-before-need.md) has the counts.

## What it cost

10 more bytes a spectrum, in the tables and in what a withdrawal keeps. [HA1](HA1-few-scans-with-rough-heights-come-back.md) is what remains.

## Tests

- The probe [`rounded_scans_come_back_among_others`](../../checks/probes/removals/rounded_scans_come_back_among_others.py)
- The probe [`rounded_scans_of_a_withdrawn_run_come_back`](../../checks/probes/removals/rounded_scans_of_a_withdrawn_run_come_back.py)
- `rounded_scans_are_known_among_many_others` in `crates/library/src/spectrum_hashes/tests.rs`
