# S10: A lost disk forgot the withdrawal of a file that has no number

It was found by an independent tester of storage. 0.3.0 has it.

## How it shows

After a restore, `withdraw DIGEST` of a forgotten file says that the lab refuses it from now on. Later the lab's only node loses its disk, and the curator repeats all deposits, as the guide advises. The withdrawn file gets 201, and is searched.

## Cause

The directory knew withdrawals only by number.

## Fix

From level 16, [the directory keeps every digest that a ledger has withdrawn](../lines.md#the-directory-keeps-the-marks). A withdrawal waits for that, and a node takes them all back before its first read.
Below that level the reply has `in_directory: false`, and the command warns that the withdrawal must be repeated after a lost disk.

The probe could no longer be staged after the fix, since the lab stayed `damaged` for want of the forgotten deposit. It now accepts that loss first.

## Tests

`empty_disks_forget_no_file_that_was_withdrawn_without_a_number` in the lab's simulation, `bars_need_their_level_and_take_no_byte_before` in the directory, and the probe `lost_disk_forgets_a_barred_file`.

## Cost

A withdrawal and a replacement each wait for one more write of the directory. No time was measured.
