# JN35: After a power cut that damages a ledger, a lab can need its curator although nothing was lost

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One power cut that damages a ledger.** A node with an old leftover file then needs its curator, although nothing was lost. Section 7 says that such a cut heals with no operator. A lab whose tip once failed to be written under 0.5.0 needs one for every later dispute. Since [JN5](JN5-receipt-without-a-tip-is-lost-in-silence.md), a failed tip leaves no such mark, which `a_tip_that_was_late_for_an_earlier_number_makes_no_dispute_of_a_later_one` shows.

## Cause

The line `joined` is lost with the ledger, and the mark that 0.5.0 made for a failed tip never ends.

## Proposed fix

Keep `joined` in the tip, and limit an old mark to the numbers that were given before all the lab's nodes were upgraded.

## Tests

There is none yet: it was only read, and no probe is written yet.
