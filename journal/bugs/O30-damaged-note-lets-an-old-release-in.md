# O30: A damaged `level` is never mended now, so 0.3.0 opens a lab's folder of level 16

An independent tester of the fixes for operators found it.

**Promise.** guide/upgrading.md: after a lab's node has run at the new level, "the old binary refuses the folder, and leaves it untouched". UPGRADE-2.

**How it shows.** `level` is damaged (zeroed). The new release runs on the folder, at level 16, and leaves the file so. 0.3.0, which reads only that
file, then starts, throws the index away, rewrites `ledger` and gives receipts. I saw no lost data or wrong hit. A gateway of 0.3.0 rewrites
`revocations` before it exits. A replica of 0.3.0 is stopped by its snapshot. 3 of 3; the control passes.

**Cause.** `crates/node/src/level.rs:28` takes the level from `level.copy`, so `follow` (line 59) has nothing to do. Before e4f73c5e the node
heard the level again and wrote the note anew. V21's page admits that the note stays damaged, but not that the guard is gone.
From reading: a crash between the two writes leaves `level.copy` unwritten for good, in the same way.

**Before.** cfd37781 passes: this is a regression. 0.3.0 never writes the note.

**Mend.** After `resume` has chosen a level, rewrite each note that is missing, unreadable or lower.

## Fix

A node that starts writes each note again that does not name its level. That costs two reads. It was never released.

## Tests

`a_damaged_note_is_written_again_so_that_an_older_release_still_refuses`. The probe is `damaged_note_lets_an_old_release_in`.
