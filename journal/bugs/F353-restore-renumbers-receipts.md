# F353: a restore gave the numbers on receipts to other files

Found by a tester of the core. No lab's disk went back, and a withdrawal by a receipt's number then erased another file.

## How it showed

`checks/probes/directory/restore_renumbers_receipts.py` cuts the directory's leader off while a lab takes eight files. They get their receipts through the next leader. The directory is later restored
from a copy of the old leader's folder. Receipts `[2,6,4,3,9,5,7,8]` became `[2,5,3,4,7,6,8,9]`. A lab of three nodes also lacked all later deposits for 9 s, in answers that were `complete`.

## Cause

A recovery goes on from a whole log, since it cannot know how much of it was committed. So a backup is not always a prefix of the true history. The lab took it for one:
where its ledger and the directory differed, it cut its ledger short.

The tail could hold a `Publish` too. That was logged without asking a majority, so a lab could get a number from the new leader, and publish the old leader's record of that number.

## Fix

A record is *final* if it is published, or its lab has confirmed the era (`directory/src/state/unpublished.rs`).

1. **No tail publishes a record of its own.** A leader logs a `Publish` only if the record is final in the state that it has applied, or else a majority still follows it.
   Withdrawals, restorations and the administrator's commands waited for a majority already.
2. **A record that is not final yields to the ledger.** A node keeps it out of its ledger until it has heard its peers, and so has all that was ever published. If the record fits, the node
   takes it, as before. If not, it has the directory drop the lab's unpublished records, and gives its own. Their files are recorded anew.
3. **Nothing relies on a record that is not final.** A restoration sends such records again, a replica does not answer a `Record` from them, and an entry that has searched their volume names its hash.

The drop is a new kind of entry, so older logs lead to the states that they had. A published record is never dropped, so a lab on an old disk cannot undo a receipt.

Dropping all unpublished records whenever an era begins would be simpler. But ordinary restarts would then lose records, and labs would report that the directory has gone back.

## What else a tail can commit

An administrator's command, if the leader was cut off just after it had asked the majority. The command had failed without a verdict, so it might have taken effect then, too.
A retirement still means the right file, and a removal made since the backup comes back as after any restore. The guide now says so.

A backup that an earlier release wrote may already hold a false `Publish`. That is [F562](F562-old-backup-publishes-a-false-record.md).
Since its fix and that of [F639](F639-abandoned-disks-displace-a-record.md), rule 2 holds only if [the ledger is the later](../two-histories.md).

## Tests

- `they_do_so_too_if_backups_have_uncommitted_tails` runs the lab's simulation with such backups, among all its other faults. It fails without rule 1, and without rule 2.
- `directory/src/tests/tails.rs` has a real tail, and fails without rule 1. It and `state/sealing_tests.rs` also drop records across the end of a volume.

## Cost

The directory's files have format 9, and the wire has a new request. A lab that had unpublished records when the directory restarted reads it once more before it takes deposits.
If a drop opens a volume, the directory lacks the names in it until a node of the lab next starts.
