# F810: after a restore, a bare number still withdrew the wrong deposit

## How it showed

A lab and the directory went back, and number 1 went to another file. `DELETE /v1/deposits/1` erased that file, with 200, in each of four scenes:
the lab took 30 files as soon as it was back, the gateways were paused meanwhile, they were stopped during the restore, or they restarted before the lab was back.
The first needs no second fault. A curator who sends a folder again does just that. It was never released.

## Cause

A gateway kept its old counts only in memory. The directory compared them with the lab's count at its confirmation, which it forgets after eight more changes.

## Fix

A gateway keeps the hash of each lab's deposits in `data_dir/histories`, and the directory checks that the lab's records begin with those. That is exact, however late it is done.
[The journal](../digests-for-removals.md#the-design) has what is left.

## Tests

`a_gateway_that_was_stopped_finds_the_loss_though_the_lab_has_grown_since` plays one of the scenes that failed. `only_a_history_that_the_records_do_not_begin_with_marks_the_lab` has the rule, also inside a sealed volume.
