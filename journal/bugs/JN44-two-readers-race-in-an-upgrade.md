# JN44: During an upgrade that changes the readers, a lab can refuse sound files with 503

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

During an upgrade that changes the readers, a lab with nodes of both releases gives 503 for files that two nodes have just read, each by its own revision. Every upgrade shows it, and the check files it under timing.

## Cause

Two readings of one digest race.

## Proposed fix

Use the older readers until all nodes of the lab are upgraded.

## Tests

There is none. The promise check prints it, and does not fail by it. A probe needs two releases whose readers differ, and the present code has the revision of 0.5.0, which is the only release that it runs beside. Write one when the revision next rises.
