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

Tried by somebody who did not write it: no lab was marked, and a bare number still withdrew, after any of these. The gateways restarted with their own, an old, an empty or a full disk, or with a damaged or unreadable file.
An old disk's hash lay inside a sealed volume. All nodes were killed amid deposits, four times. The mesh was upgraded from 0.2.0. The directory alone was restored, or one replica was emptied.
No lab was marked either when all replicas or a lab's node were emptied. A true loss marked only its own lab.

Searches alone write nothing. While the file's write hung for good, 100 of 100 searches amid deposits were answered, with the same median of 40 ms. All this was with two labs, and 2,000 were not tried.

Two things were found by reading only. A gateway that cannot save the file says so only in its debug log. And a hash that is rounded up to a volume's end may cover records without a receipt, so a restore that drops those would mark the lab needlessly.
