# K2, F1430: `lab settle` dropped a deposit that had a receipt, and nothing named it

The lab's simulation found it in seeds 12220413 and 31425637, and only the simulated operator was changed. An independent tester of the known issues then staged it on real processes.

## How it showed

Two histories gave number 1 to different files, and only the lab's had a receipt. The operator kept that, as the guide says. The directory's history also had a deposit 2, with a receipt.
It was dropped, no list named it, answers were `complete` without it, and its number went to the next file.

## Cause

Keeping the ledger's file made the directory drop every record from that number on. Only files that the lab held were recorded again.

## Fix

Before the directory is told, the node appends the records that will be dropped to its ledger, under new numbers, and waits until two disks have them (`rescue_losers` in `lab/machine/directory_read.rs`).
They go back to the directory with the others. One whose file the lab lacks is a lost deposit, so `lab deposits` names it and the lab is `damaged` until it is sent again or removed.
Records that were not published are kept too, since a backup may have been taken just before the receipt.

## Tests

The simulated operator used to count the receipts of both whole histories, which no real one is shown. It now goes by the disputed number alone, and every later receipt's file must have some number in the end.
`a_receipt_of_the_side_that_the_operator_gives_up_gets_a_new_number` stages the scene, and `scripts/plant-bugs` plants the cause. The probe is `settling_drops_a_receipt_in_silence`.
Its lab must first go on after losing a receipt, so its curator now accepts losses, as [K3](K3-forgetful-lab-is-covered.md) requires.

## What it cost, and what is left

A record that never had a receipt may have to be sent again or withdrawn. Settling takes one more write of the ledger.

If the directory's file is kept, the ledger's losing records still get new numbers only if the lab has their files, and only after about 10 s. A gateway that had seen them reports the loss.

The fix is in the lab's node, so it needs the lab's upgrade ([K62](K62-old-lab-settles-a-receipt-away.md)). It does not rescue contexts ([K60](K60-settling-undoes-a-correction.md)).
