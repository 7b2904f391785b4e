# F352: after a restore, a gateway could rule a lab out for deposits that have receipts

Found by a tester of the core.

## How it showed

The directory's leader and a lab were cut off together, while the lab was sent four files. On the other side another lab deposited one, and the gateway read that.
The directory was then restored from the old leader's folder, or recovered from it by force. The four files got their receipts. Twenty seconds later, `complete` answers
covered all five deposits of the lab, and had no hit from two of them. That lasted until the gateway was restarted.

## Cause

We took an era and a revision to stand for one state. But the old leader's log ended in entries that were never committed. The restore committed them, in the old era, and under
revisions that the other replicas had given to other changes. The gateway's cursor seemed to lie within that history, so it was never sent the bins of the first two files.

It would also have kept the tokens and groups of the lost history. The same test decided whether a node that checks in is told of a loss, whether a majority agrees with a gateway's
list of labs, and whether a late copy of an administrator's command is refused.

## Fix

A cursor now names the last entry of the log that its replica had applied: its term, its leader and its index. That does stand for one state, and replicas already
[compared each other](../../docs/design/directory.md#why-a-disk-from-before-a-restore-does-no-harm) by it. Pages, glances, check-ins, the list of labs and the administrator's commands
all use it (`directory/storage/cursors.rs`). A gateway whose entry is lost logs that, and reads the directory again from its beginning.

A suspension or a removal from a group is still named by era and revision. Two can get one name only if they have the same subject, and the one in the uncommitted entries was sent
before the other was made. A command that undoes the one may then undo both.

## Tests

`crates/directory/src/tests/uncommitted_tails.rs` stages such a backup, and tries a cursor of the lost history in all five places. It fails without the fix.
`checks/probes/freshness/restore_hides_deposits_from_a_gateway.py` is the tester's script.

## Cost

A cursor is about 15 bytes longer, so the wire version has changed. No file has. A restore is now reported as a loss even if it lost only entries that change no revision, such as a replica's admission.
