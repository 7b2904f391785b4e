# JN35: After a power cut that damages a ledger, a lab can need its curator although nothing was lost

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One power cut that damages a ledger.** A node with an old leftover file then needs its curator, although nothing was lost. Section 7 says that such a cut heals with no operator. A lab whose tip once failed to be written needs one for every later dispute.

## Cause

The line `joined` is lost with the ledger, and the mark of a failed tip never ends.

## Proposed fix

Keep `joined` in the tip, and end the mark with the next good tip.

## Tests

There is none yet: it was only read, and no probe is written yet.
