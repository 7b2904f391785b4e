# R31: The command of 0.3.0 ended the warning about a run that it had misread

Found by an independent tester of the readers' fixes. It was a gap in the fix of K28.

## How it showed

0.3.0 saved three decoys of a table. After the upgrade, the curator sent the run again with the command of 0.3.0. The warning ended, and the decoys stayed.

## Cause

The command converts a run, and the old one repeats its mistake. `KnownFiles::read` noted the deposit as read alike, whichever readers had converted it.

## Fix

It is noted only if the current readers have read the files.

## Tests

The probe `old_command_ends_the_warning_about_a_misread_run`.

## Cost

The warning stays until the curator upgrades the command.
