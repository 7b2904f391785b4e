# JN44: During an upgrade that changes the readers, a lab can refuse sound files with 503

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**An upgrade.** A lab with nodes of both releases gives 503 for files that two nodes have just read, each by its own revision. Every upgrade shows it, and the check files it under timing.

## Cause

Two readings of one digest race.

## Proposed fix

Use the older readers until all nodes of the lab are upgraded.

## Tests

There is none yet: the promise check prints it, and does not fail by it yet.
