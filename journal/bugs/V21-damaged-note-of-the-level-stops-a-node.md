# V21: Damage to the file `level` keeps a node from starting

The audit found it, with seed 5. 0.3.0 has the same reader, but never writes the file.

## How it showed

A replica ended at every start: "this node has run at level 56, and release 0.4.0 is too old for that". The audit had damaged its disk.
The directory then waited for it after a power cut, so the audit could not list the deposits at its end, and blamed hits from two uploads whose receipts had been lost.

## Cause

The file is a bare number. Damage was noticed only if it left no number.

## Fix

The level is noted twice, in `level` and `level.copy`, both before it is in force. A node refuses the folder only if both name the same level that it lacks, and otherwise takes the highest that it supports.
At first it refused if it supported neither, and the audit failed as before on the same seed, since it damages every file of a disk. No independent tester has tried the final rule.
A checksum in the file was rejected: 0.3.0 would take such a note for damaged, and open a folder of level 16.

That costs one more file, written once for each level. As before, a damaged note lets a release open the folder of a later one, whose files then name their own formats. The first fix left a damaged note as it was, which was [O30](O30-damaged-note-lets-an-old-release-in.md).

## Tests

`damage_to_one_file_neither_stops_a_node_nor_changes_its_level` failed before the fix, and `only_two_notes_that_agree_stop_a_node` before its second form. The probe is `damaged_note_of_the_level_stops_a_node`.
`the_doctor_names_each_file_that_keeps_a_node_from_starting` now writes both notes, as a later release would.
