# JN57: Four deleted scenes of replacements have no successor

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Four deleted scenes have no successor,** and the probe of S7 no longer reaches its case. [The review](../review-of-0.5.md#the-deleted-and-weakened-tests) has them.

## Cause

They went with the redesign of replacements.

## Proposed fix

Port the scenes to `crates/lab/tests/simulation/earlier_replacements.rs`.

## Tests

There is none yet: it is a gap in the tests themselves.
