# F50: a removed `log/` stopped all deposits, while the lab passed for healthy

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

With `log/` removed under a running node, every deposit got 503. The lab stayed covered and healthy until its daily check, although it had lost
every file, and nobody was told to restore them.

## Cause

Searches read only the index, and only a start made the folder. A new copy of a file that the log thought sound was also thrown away unused.

## Fix

- Every 20 s the node looks for eight of its files, and for all of them if one is gone. Those that are gone are lost, and are refilled or named as usual.
  A few files that go from a large log still wait for the daily check.
- It also looks for the files that it has found absent, so a log that is moved away and back needs no restart.
- Saving or erasing a file makes the folder if it is absent, and a new copy takes the place of one that is gone.

## Tests

`a_log_that_is_removed_under_a_running_node_is_noticed_and_can_be_restored`, in `custody/disks.rs`. In `library/src/tests/crashes.rs`,
`a_log_that_is_moved_away_and_back_is_noticed_both_times` and `a_copy_is_durable_even_if_the_log_or_an_earlier_copy_has_just_been_removed`.

## Cost

Eight looks at the folder and one pass over the list of files in memory every 20 s, and one more system call for each deposit.
