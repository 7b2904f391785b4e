# K58: A new lab of three does nothing until its third node has run

An independent tester of the fixes for restores found it. It came from the fix of [K3](K3-forgetful-lab-is-covered.md). It is fixed.

## Cause

No node can have caught up before its lab's first confirmation, so all three were needed (`lab/machine/quorum.rs`). Two blank nodes and a directory without records need not be a new lab:
one may have been emptied, the second may have missed everything, and the directory may be a backup.

## Fix

The registrar notes the era in which it first admits a lab, after each node's certificate (`directory/founding.rs`). While that era lasts, nothing can have been lost, so all nodes but one will do.
If the directory restarts before the lab has first run, it needs all its nodes, as before.

| Option | Why not |
|---|---|
| An exception for a lab without records, or for a directory in its first era | Both bring K3 back |
| The registrar adds the lab as confirmed | A lab that everybody has forgotten would be covered without its deposits as soon as it was invited again ([F370](F370-two-labs-get-one-id.md)) |

The registrar calls a lab new only if the directory, its keepers and the administrator's folder all lack it. To mislead this rule, all three must go back, one node must join anew on a blank machine, and a second must lack every record, while the third is down.

## Tests

`new_lab_waits_for_its_third_node.py` failed before the fix. `new_lab_is_not_new_after_a_restore.py` stages K3 with such certificates.
