# F635: `up` cannot resume a filling that an earlier release began

Found by a tester of the fix of [F601](F601-up-erases-a-restored-log.md), which caused it.

## How it shows

An earlier release's `up` is interrupted while it generates a lab's spectra. This release takes the half-filled lab for a restored backup, and never becomes ready. No real deposit is lost.

## Cause

Earlier releases left no mark of an unfinished filling.

## Fix

The log itself shows what it is. A generated deposit's digest follows from the seed, the lab and its number, so `up` knows the name of every file that a filling writes.
A folder is emptied and filled again only if it has no ledger and its log holds no other file. Then nothing in it can be lost. The mark of F601's fix is no longer needed, and is gone.

That also ends F601's cost: a filling that was interrupted is now finished even if the node's keys were lost too.

## Tests

`a_filling_that_left_nothing_but_part_of_the_log_is_finished`, in `operating/lost_keys.rs`, was seen to fail without the fix. The two tests beside it show that a real deposit is still never erased.
`checks/probes/operating/up_cannot_resume_an_earlier_filling.py` passes unchanged.
