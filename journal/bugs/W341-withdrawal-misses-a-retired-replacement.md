# W341: A withdrawal left the file of a replacement that was retired meanwhile

The lab's simulation found it, in 1 of 100,000 schedules. It needs no restore.

A replacement was recorded just after a withdrawal of its predecessor had read the directory. The administrator retired it before the withdrawal had ended.
The withdrawal looked again only for live replacements, found none, and was confirmed. The retired one was not searched, but its file stayed on the disks.

## Fix

One function says which readings a withdrawal takes along, and the withdrawal is repeated until all of those are withdrawn.

## Tests

`a_withdrawal_erases_a_replacement_that_is_recorded_and_retired_meanwhile`.
