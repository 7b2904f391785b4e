# F781: a forged hint let the retirement of an unpublished number cross a restore

Found by the lab's simulation, in seeds 21,578,330 and 21,732,757 of a million, both with tails. It came with the fix of [F638](F638-forged-hint-lets-an-old-pin-through.md), and was in no release.

## How it showed

The administrator retired a deposit that was recorded and not yet published. The directory was then restored, and that number was another file's. A gateway still had the retirement, and a hostile aggregator hinted it to the lab.
The answer left out a deposit that nobody had removed, and listed it as retired.

## Cause

The hash in a pin covers the published deposits, here none, and so said nothing of the retired number. The lab took the pin, said that it was ahead, and the gateway added the new history to the old retirement.
F638's fix had deleted the rule that a hint counts only in the node's era, on the belief that the hash covers every retirement.

## Fix

A retirement that a node has only from a hint counts only within the pin's history. Otherwise the node waits for its own read of the directory, which the hint has started.
So whenever a pin's history grows, its retirements beyond the old history were the node's own.

The other way was to have the directory lengthen the history to its highest retired number. That leaves the retirements that a lab names by itself, so it would have needed a second rule.

## Cost

A lab that cannot read the directory is `behind` after the retirement of an unpublished deposit, until that is published.

## Tests

`a_forged_hint_lets_no_old_retirement_of_an_unpublished_number_through` stages it in 24 worlds, and fails without the fix. It first ran the two seeds, which a change of the schedules made useless.

## Tried by somebody else

By reading only, and no fault was found. A gateway's history grows only by the directory's word, by `Ahead` or by an extension, and a lab gives the last two only after `check` has passed the new rule.
A lab names only its own retirements, and a notice counts only if its hash of the files fits the ledger. The range in `hinted_in` is empty for a pin with no hinted retirement, and a pin with too many is refused on the next line.

The promise check found no wrong or stale answer on this commit, but it forges no hint. `docs/reference/promises.md` says that a lab answers the batches that are pinned to a gateway's retirements, and does not name the cost above.
