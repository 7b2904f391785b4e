# JN47: The first `deposit` at a very large lab can give up while the lab builds its hashes

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use, at the brief's size.** The first `deposit` at a lab of 50 million builds its hashes for 35 s. That is longer than `--retry-for`, so the command may fail.

## Cause

The tables are built on demand.

## Proposed fix

Report progress, which keeps the command waiting.

## Tests

There is none yet: it needs a lab of 50 million spectra.
