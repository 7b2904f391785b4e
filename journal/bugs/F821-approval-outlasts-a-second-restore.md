# F821: An approval could bring a withdrawn run back after a second restore

Found by reading. No release had it.

## How it showed

A restore makes the lab forget a deposit, and the curator approves its file. The watcher sends it, and is killed before the receipt. The curator withdraws it, and a second restore forgets that too.
The first approval still counted, so the file would be sent unasked.

## Cause

An approval lapses when something new is gone. That deposit had been gone all along, since only a receipt or a list takes it out of the set.

## Fix

An upload without an answer counts as a loss of its own for each era in which it was sent.

## Tests

`an_approval_does_not_outlast_a_second_restore` in `watch/rule/tests.rs`. It was not staged with processes.

## Cost

None beyond that question.
