# F499: after a lost disk, a deposit to restore was listed late

Found by the audit of 3777f0a8, seed 2. It is open, was seen once, and has no probe yet.

## How it showed

A lab's only node was killed during a deposit, while the directory was split, and returned on an old disk. It named 133 deposits to restore, and the one without a receipt a second later.
The audit's operator had read the list in between. It took 80 s to send those files, which is more than the 60 s after which it gives up, and so never read the list again.
The lab stayed `damaged` for over four minutes, which broke L1 and L3, and was whole once that file was sent. No answer was wrong, and no deposit with a receipt was lost.

## Cause

It is not known. The record may have been committed late, as the split healed. Or the fix of F353, by which a node keeps unpublished records out of its ledger at first, may have put it off.

## Fix

None has been tried. Read the list again after restoring what it names.

## Tests

Ten kills during a deposit, without a split, did not show it.
