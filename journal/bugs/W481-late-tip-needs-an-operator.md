# W481: One late tip made a lab need its operator after any later restore

Seed 30,068,763 of the plan with several readings found it. Nothing was lost, and no release has it.

## Cause

Two records had one number, and neither had been published. The tips show that, and the ledger's record then gives way. But a node had once been paused for 2 s while it wrote its tip, and had marked all the lab's tips as unreliable for good.

## Fix

The mark has the count of published deposits, and says nothing against later numbers. A write that fails still spoils all, and so does the 65th late one, since a disk that hangs would leave a mark for each deposit.

Since [JN5](JN5-receipt-without-a-tip-is-lost-in-silence.md), a node waits for its tip, and makes no such mark.

## Tests

`a_tip_that_was_late_for_an_earlier_number_makes_no_dispute_of_a_later_one`.
