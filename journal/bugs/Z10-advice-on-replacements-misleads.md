# Z10, Z11: The lab's advice on replacements could double a run, or erase the right reading

A second tester of the fixes of replacements found them. Both came from those fixes, and no release has them.

## How they show

- **Z10.** Table B replaces table A. The curator withdraws B and revives A, as [Z8's refusal](Z8-first-table-doubles-the-run.md) advises. To go to B again, the lab advises `--replace=2`. Both are then searched, and withdrawing the last leaves hits.
- **Z11.** Withdrawing one of [two rivals](Z3-abandoned-replacement-erases-a-later-one.md) erases it, but says that the other has replaced it and should be withdrawn.

## Causes

A revival takes over from nothing, so it was neither later than deposit 2 nor its rival. And a rival got the same refusal as a withdrawal that has changed nothing.

## Fixes

A file is not revived while anything is searched that descends from it or from one of its predecessors (`searched_instead_of`). The refusal names the deposit to withdraw first.

A withdrawn rival has a refusal of its own. It says that the deposit is withdrawn, and that nothing is left to do if the other is wanted. It is still a 409, since a success promises that the run gives no hit.

## Tests

The probe is `second_return_to_a_table_doubles_the_run`. Z11 has none, since the loser of a race [no longer gets a number](../one-entry-replaces.md).

## Cost

Each return to an earlier table takes a withdrawal first.
