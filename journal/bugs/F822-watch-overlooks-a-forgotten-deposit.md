# F822: `lab watch` overlooked that the lab had forgotten a deposit that was made by hand

Found by reading. No release had this rule.

## How it showed

The guide says that files are held once the lab has forgotten any deposit, since it may have been withdrawn. That held only for the watcher's own deposits, or if a gateway had seen the loss.
So a run that was deposited by hand, withdrawn and forgotten could come back from the folder.

## Cause

Of the deposits in the lab's list, the watcher remembered only those that it had links to.

## Fix

It remembers all of them. One that came and went between two of its looks, which are ten minutes apart, still needs its withdrawal repeated, as after any restore.

## Tests

`a_forgotten_deposit_counts_although_it_was_made_by_hand` in `watch/rule/tests.rs`. It was not staged with processes.

## Cost

67 bytes of state for each deposit.
