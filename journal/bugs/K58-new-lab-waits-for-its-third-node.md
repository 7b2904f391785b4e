# K58: A new lab of three does nothing until its third node has run

An independent tester of the fixes for restores found it. It came from the fix of [K3](K3-forgetful-lab-is-covered.md), and 0.3.0 does not have it. It is open.

## How it shows

Three nodes join as a new lab, and one never starts. The other two refuse deposits, and the lab is `unproven` in every answer. Starting the third once, if only on an empty disk, ends that.

## Cause

No node can have caught up before its lab's first confirmation, so `may_confirm` needs all three (`lab/machine/quorum.rs`).

## What was considered

Two blank nodes and a directory without records need not be a new lab. One node may have been emptied, the second may have missed everything, and the directory may be a backup. The third then has the only receipts, which is K3.

- An exception for a lab without records brings that back.
- So does one for a directory in its first era, which may have lost all its disks. It would also help no mesh whose directory has ever restarted.
- Undoing K3's fix would trade this wait for lost deposits, so the fix stays.

The directory could say that the administrator has added the lab in this very era, and that it has not rejoined. That needs a new level. For now, the refusal and the guide say that all nodes must be started.

## Tests

`checks/probes/directory/new_lab_waits_for_its_third_node.py` is expected to fail, and its control to pass.
