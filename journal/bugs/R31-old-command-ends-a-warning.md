# R31: The command of 0.3.0 ended the warning about a run that it had misread

Found by an independent tester of the readers' fixes. It was a gap in the fix of K28.

## How it showed

0.3.0 saved three decoys of a table. After the upgrade, the curator sent the run again with the command of 0.3.0. The warning ended, and the decoys stayed.

## Cause

The command converts a run, and the old one repeats its mistake. `KnownFiles::read` noted the deposit as read alike, whichever readers had converted it.

## Fix

It is noted only if the current readers have read the files.

## Cost

The warning stays until the curator upgrades the command.

## Since 0.5

A lab now refuses every change that a command of 0.3.0 or earlier asks for, except a restoration: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `commands_of_a_dropped_release_change_nothing` shows it.
