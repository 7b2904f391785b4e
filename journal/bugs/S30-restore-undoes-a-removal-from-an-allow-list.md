# S30: A restore undoes a removal from an allow-list that was made without the directory

An independent tester of the lab's fixes found it. It is a gap in [the fix of K36](K36-node-forgets-a-block.md).

## How it shows

`policy remove ada` exits with 0 while the directory is down. The node is restored, and ada gets hits.

## Cause

Only a change that said `blocked` waited for the directory's note.

## Fix

Every change waits that may leave somebody with less (`PolicyChange::may_restrict`): also a removal from an allow-list, trust that is taken back, and a lower budget. So does a change that is in force already, unless it gives trust.
The command tells the curator to repeat it, and a repeat must not exit with 0 merely because it finds nothing left to change.

Letting every change wait would have been simpler, but would make `allow` and `trust` exit with 3 for no gain. A restore that undoes those shows nobody anything.

## Tests

`every_change_that_takes_a_right_away_may_restrict_and_so_may_its_repeat`, `a_stricter_policy_is_not_confirmed_without_the_directory`, and the probe `restore_undoes_a_removal_from_an_allow_list`.

## What it cost

While the directory is away, such a change is still saved and in force at once. But its answer takes 5 s, and the command exits with 3, where 0.3.0 exited with 0.
A lone node that is restored before the directory returns still forgets the change, since nobody else has heard of it.
