# JN17: A few confident variants are wrong, and no error rate counts them

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** Confident variants have no error rate, and 1 to 3 of 123 edited spectra stay confident as another peptide. Real runs had up to 1.1% wrong at 1%. A spectrum's copy with recomputed peaks counts twice towards the estimate.

## Cause

No decoy models a wrong site or a near-isomer.

## Proposed fix

Add decoy sites, and print their rate in `variants.tsv`.

## Tests

There is none yet: the probes of variants allow it, and a test needs real runs.
