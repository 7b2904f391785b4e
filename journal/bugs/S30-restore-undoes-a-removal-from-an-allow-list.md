# S30: A restore undoes a removal from an allow-list that was made without the directory

An independent tester of the lab's fixes found it. It is a gap in [the fix of K36](K36-node-forgets-a-block.md). It is open.

## How it shows

`policy remove ada` exits with 0 while the directory is down. The node is restored, and ada gets hits.

## Cause

Only a change that says `blocked` waits for the directory's note.

## Tests

The probe `restore_undoes_a_removal_from_an_allow_list` is expected to fail, and its control to pass.
