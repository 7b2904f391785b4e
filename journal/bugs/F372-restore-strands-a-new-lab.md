# F372: a lab that first started after a restore never became a member again

Found by a tester of the operator's tools.

## How it showed

A lab joined with `--no-start`, and the directory was restored from an earlier backup. The lab's node then answered every deposit with 503, and `status` did not list it (`checks/probes/directory/restore_strands_a_new_lab.py`).

## Cause

A node added its lab again only if its own ledger said that it had been a member. A node that has never run, or has lost its disk, has no such ledger.

## Fix

The certificate is proof enough, as it always was for the directory. The ledger now decides only whether the node reports a loss.

## Tests

`a_node_that_has_never_run_makes_its_lab_a_member_again` failed before the fix.

## Cost

When `up` runs on several machines, a lab that starts before the first machine has added it adds itself, which is one more write.
A lab that has left, and whose node was emptied, can add itself to a restored directory while no gateway or aggregator runs to give its departure back. It is shut out again when one starts. That was [F561](F561-departed-lab-rejoins.md).
