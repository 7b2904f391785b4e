# F601: `up` erased a log that had been restored without its ledger

Found by a tester of the fix of [F541](F541-up-erases-a-lab-whose-keys-are-gone.md), which left it.

## How it showed

A lab with generated spectra lost its keys and its data. Its `log/` was put back from a backup, and `up` emptied it (`checks/probes/operating/up_erases_a_restored_log.py`).

## Cause

Only a ledger showed that a folder might hold real deposits.

## Fix

So does a log, unless a mark beside the node's keys says that an unfinished filling left it.

## Tests

`so_does_one_that_has_only_its_log_left`, in `operating/lost_keys.rs`, fails without the fix.

## Cost

If a filling was interrupted and the node's keys were lost too, its data had to be emptied by hand. [F635](F635-up-cannot-resume-an-earlier-filling.md)'s fix has since replaced the mark, and ended that.
