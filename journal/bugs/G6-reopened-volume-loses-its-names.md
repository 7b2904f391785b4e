# G6: `lab settle` wiped the names of a whole volume

Found by an independent tester of the directory.

## How it showed

A number inside a sealed volume was settled for the lab's file. When the node later lost its disk, all earlier deposits of that volume had no name. The directory had lost their contexts with them.

## Cause

A volume is opened again from the records that the entry brings, and those have no names. Dropping a backup's uncommitted tail did the same.

## Fix

Before a replica logs such a drop, it logs the volume's names anew, in ordinary entries (`keep_names_before_reopening`). They are then at hand on every replica, also on those of 0.3.0.
Giving them back after the drop would lose them in a crash between the two.

A volume that all replicas have lost still comes back from the lab without names, until the lab's node next starts. That is the lab's part, as in S4.

## Tests

`no_context_gives_way_to_an_earlier_one` went on failing after the fix of [G3](G3-first-name-after-a-seal-wins.md), on a log of three entries. That was this bug. The probe is `settling_wipes_the_names_of_a_volume`.

## Cost

Such a drop takes up to eight more entries, and so up to eight more round trips to a majority.
