# Z3: An abandoned `--replace` erased a later one that had a receipt

An independent tester of replacements found it. It came from the fix of [K9](K9-interrupted-replacement-stays-double.md), and was never released.

## How it showed

A `--replace` with a wrong table failed, and its file stayed on one node of three, which went down. The right table became deposit 2. The node returned, numbered its file 3, and withdrew deposit 2.

## Cause

Of two replacements of one deposit, the higher number won. But a number tells when a node finished an upload, and not when the curator sent it.
The simulation let the lab erase any upload of a run, as long as one stayed.

## Fix

That part of the fix is undone. The lab withdraws only what a replacement names, directly or through others. Two *rivals* both stay, and the node reports them as `half_replaced`. Withdrawing one, by number or by digest, leaves the other and names it.
We did not withhold the late file instead, since its record may be on its way already, and no command would erase it.

## Tests

Until a curator withdraws a run, the simulation now lets the lab erase only a deposit that some upload replaces. Before the fix, 47 of 300 schedules failed that. It accepts two live readings only if neither replaces the other and every node names the pair.
The quick test is `of_two_replacements_one_is_saved_and_the_other_leaves_nothing`, and the probe is `abandoned_replacement_erases_a_later_one`.

## Cost

The run was searched twice until its curator chose. That has since been fixed, as a part of [S15](S15-replacements-after-a-lost-disk.md).
