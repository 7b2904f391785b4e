# CO10: A revival that was called off is published all the same

Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** `replacing.md`: "You want to call it off: withdraw the old deposit." `api.md`: the `tag` "changes with each withdrawal", and then "`replace` brings no withdrawn deposit back". REP-3.
- **It takes** one ordinary fault: the lab is out of reach for a moment, so that `deposit --replace=1` of a withdrawn deposit is still retrying. A delayed request does it too.
- **What happens.** The curator calls it off with `withdraw 1`, which is confirmed. The retry then gets 201, and the withdrawn run is searched for good. If deposit 1 was live when the command began, the retry is refused.
  It is not Z15, where the revival had reached another node, and not the case of plain HTTP without the header.
- **Cause.** `removals_tag` in `crates/lab/src/machine/recognition.rs` sums the digests of withdrawn deposits, so a repeated withdrawal leaves it as it was. `revival_of` (`curators/deposits.rs`, `machine/mod.rs`) then takes the link that is open on arrival.
- **The tester proposed:** Put the closed revivals of each line into the tag, and hold `revive=N` against it as well.

## Fix

A repeated withdrawal changes the tag. The revival's link is taken in the step that compares the tag, and no longer when the request arrives. See [the rule for changes](../named-and-seen.md).

## Cost

During an upgrade, old and new nodes give different tags after a repeated withdrawal, which can only refuse a revival.

## Tests

- [`called_off_revival_comes_back`](../../checks/probes/removals/called_off_revival_comes_back.py)

The last probe also takes `retry`.
