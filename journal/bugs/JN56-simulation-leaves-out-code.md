# JN56: The lab's simulation leaves out code that has had bugs

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**The simulation leaves out code that has had bugs.** It has no level 16, no sealed reports of losses, no omission of marks on a link, no grace after a notice, no handover, and no question before an adoption. Its checker reads only the synced lines of a backup.

## Cause

Those lie outside the lab's machine.

## Proposed fix

Move those decisions into the machine.

## Tests

There is none yet: it is a gap in the tests themselves.
