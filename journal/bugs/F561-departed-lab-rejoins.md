# F561: a lab that has left can give a receipt while nothing that remembers its leaving runs

Found by the developer who fixed [F372](F372-restore-strands-a-new-lab.md), whose fix caused it. That fix stays, since F372 shut a new lab out for good after an ordinary restore.

## How it shows

A lab leaves, and its node is emptied. The directory is restored from before the lab joined, while no gateway or aggregator runs. If the node is started then, it becomes a member and gives receipts.
It is shut out again when a gateway or an aggregator starts, so those deposits are never searched. In the probe none of 190 answers had its hit.

## Cause

To the directory and to the node, this is the scene of F372: a valid certificate, an empty disk, and no record of the lab.

## Fix

The node notes the departure twice: in its ledger, and as the empty file `lab-ID-has-left` beside its `policy.toml`, which by default lies with its key. That place must outlast `data_dir` already,
for the policy's sake. The ledger is not saved until both are, so a departure gets its 200 only then. If a start finds one without the other, it writes both again. That also marks a lab that left under 0.2.0 and still has its ledger.
The machine sees only `Fact::Left`, as before, and gives the departure back to a restored directory.

The file is named for the lab's id, since an operator may set up a new lab in the same folder. Its name is all that counts, so damage to its content cannot undo it.

The other way, which was not built: a restored directory admits no lab until it has heard every gateway and aggregator. One that is gone for good would then keep all new labs out.

## What is left

A node that was emptied under 0.2.0, or whose keys come from a backup older than the departure, knows nothing of it. Nothing that runs does either, so no rule can tell that from F372. It is shut out when a gateway or an aggregator starts.

## Tests

`checks/probes/removals/departed_lab_rejoins_a_lone_directory.py`, unchanged, failed before the fix. `a_departure_outlasts_the_ledger_and_binds_no_other_lab` and `a_departure_that_only_the_ledger_has_is_saved_again` test the files.

Tried by somebody who did not write it: a lab that left under 0.2.0 got its mark after the upgrade, and stayed away once emptied. So did a lab of two nodes that were killed just after its leaving. A new lab in the same folder took deposits.
