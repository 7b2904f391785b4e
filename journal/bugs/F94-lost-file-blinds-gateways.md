# F94: a gateway waits for a file that only a lab which is down can give back

**It is open.** No record is lost, and no answer is wrong.

## How it showed

In the review of [E5](E5-directory-outgrows-memory.md). It takes three things at once: the directory is restored from a backup that lacks a file of a lab's records,
the administrator has retired a deposit of that lab since the backup, and the lab is down. A gateway that heard of the retirement then does not read the directory, and if it is restarted it searches no lab at all.
It recovers once a node of the lab is started, the file is copied from another backup, or the lab is revoked.

## Cause

A page of changes names retired deposits by number, so a gateway gives its retirements back before it takes one. The directory cannot find the number without the file.

## What was considered

To record the retirement without its number would let the lab be searched with that deposit, as soon as it is back. To show the lab as suspended meanwhile would make answers without it pass for complete.
A fix needs a way for a gateway to list one lab as missing until its retirements are placed, and that has not been written.
[A backup](../../docs/design/directory.md#restoring-a-backup) that takes `records/` last lacks no file.

## Tests

`probes/lost_file_blinds_gateways.py` shows it, and is expected to fail.
