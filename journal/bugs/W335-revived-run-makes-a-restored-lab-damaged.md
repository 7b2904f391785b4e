# W335: A restore of the directory made a sound lab `damaged`, if it had revived a run

The promise check found it at 7 of 12 labs, in an upgrade with mishaps. It came with the second half of [W242](W242-abandoned-disks-revive-a-run.md)'s fix, and no release has it.

A run was replaced, withdrawn and revived. The withdrawal ends the links of every reading, so the replacement looked like one from a lost history. The lab reported the removal of its live successor as lost.

The lab's simulation met this often, and its operator accepted the loss without asking whether there had been one.

## Fix

A replacement that was withdrawn with its run counts for nothing there.

## Tests

`a_restore_finds_no_loss_in_a_run_that_was_replaced_and_withdrawn_and_then_revived`. Every schedule now also fails if a lab that has kept its disks reports a removal that nobody asked for.
