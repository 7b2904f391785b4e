# W140: A restart of the directory lets a gateway cover a lab that it was about to find damaged

The lab's simulation found it in one of 96,000 schedules. A lab's whole machine and the directory went back, and the lab gave the lost numbers to new files. A gateway that had seen the old ones withheld the lab, and asked for a verdict.
The directory restarted before it gave one. The gateway then covered the lab on its own word, with the new files.

## Cause

The fix of [S49](S49-second-restore-ends-a-doubt.md) kept such a lab withheld only if the directory went back again. A plain restart also makes it unconfirmed.

## Fix

A lab that is in doubt stays withheld whenever it loses its confirmation (`directory/witness.rs`).

## Tests

`a_lab_that_awaits_its_verdict_stays_withheld_when_the_directory_restarts`.
