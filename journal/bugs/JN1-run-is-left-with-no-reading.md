# JN1: After restores and several faults, a run can be left with no reading

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores and several faults.** Seed 62,024,568 leaves a run with no reading. A lone node's ledger lost a replacement's record and its mark, while its tip, its files and the directory went back. The page says "this seed still fails".

## Cause

It is taken for K56, without a proof.

## Proposed fix

Trace it. The cure of K56 would probably end it.

## Tests

`a_ledger_that_has_lost_a_replacement_and_its_mark_makes_the_lab_damaged`, in the simulation's `open_bugs.rs`, is expected to fail.
