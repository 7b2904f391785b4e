# F150: a file of records that could not be read stopped its replica

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

It was found by reading. A withdrawal erases a name from a file of sealed records. If that file could not be read, as with a bad sector, the replica exited, and did so again after each start.

## Cause

Erasing is a step of saving a snapshot, and Raft stops at any failure of that.

## Fix

A file that opens and then cannot be read is removed whole, like a damaged one, and is fetched from another replica when it is next read or checked.
A failure to open it still stops the replica, since that may be for want of file descriptors, and the file sound.

## Tests

`a_file_that_cannot_be_read_goes_whole_when_a_name_in_it_is_erased`.

## Cost

None.

## Review

The test fails with the fix switched off. A failure to open the file is left as it is: without file descriptors the replica could not write its snapshot either, and a file with the wrong owner is better kept than removed.
