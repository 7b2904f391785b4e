# W240: A replacement that was lost or retired erased the deposit that it was to replace

It was found by reading. No release has it.

A replacement had its record, and no receipt. Its file was then lost, or the administrator retired it. The lab published it all the same, and erased the intact old deposit, which had a receipt.

## Fix

Only a replacement that can be searched takes over. See [the design](../only-a-whole-replacement-takes-over.md).

## Tests

The probe `lost_replacement_erases_the_old_deposit`, and the scenes of `simulation/lost_replacements.rs`. `the_revival_of_a_reading_that_was_never_searched_leaves_no_earlier_one` had relied on the bug, and now retires both deposits.
