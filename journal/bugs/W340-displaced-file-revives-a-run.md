# W340: A file that had lost its number doubled a run, or brought a withdrawn one back

The lab's simulation found it, in 1 of 100,000 schedules. It needs only one restore of the directory.

The directory recorded a first reading, and went back before the reply had reached its node. Another node then gave that number to a reading of the same run from other files, which the curator later withdrew.
The first node gave up its number, and adopted its file as it did any that may have a receipt. The file had been compared only with the history that was lost.

## Fix

A node adopts such a file by itself only if it has no *rival* (`lab/machine/rivals.rs`). That is a deposit of another chain which has its scans, and is withdrawn. For a converted run or a replacement, a live one counts too if it came after the histories parted.
The record has the same condition as a command's upload, so the comparison is repeated if the lab has changed meanwhile.

A file with a rival stays set aside, and `lab settle --adopt` asks about it. It is erased if it was converted from the same file as a deposit that the other history has saved and withdrawn.

| Option | Why not |
|---|---|
| Never adopt unasked | A deposit with a receipt would wait for a curator after every dispute, though nearly none has a rival |
| Let a live deposit be any file's rival | That was our first fix, and the probe of F446 failed: a plain upload with a receipt got no new number. Such an upload may double a live scan anyway |
| Compare only the sources' digests | A merged file has several runs, and one run has several exports |
| Let every deposit be a rival | A copy that was saved beside an earlier deposit would stay set aside, and a deliberate revival would be erased. So a ledger now marks where it has given up its numbers |

[W486](W486-displaced-file-waits-needlessly.md) and [W571](W571-restore-doubles-a-library.md) have since changed which deposits are rivals.

## Tests

The three scenes in the simulation's `set_aside.rs` that begin with `a_file_that_has_lost_its_number`, and the probe `displaced_file_revives_a_run`.
