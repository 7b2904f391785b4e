# G22: A `--replace=N` that is still retrying brings a retired run back

An independent tester of the fixes of replacements found it. It is a gap in the fix of [G10](G10-unfinished-replacement-revives-a-retired-run.md), and did not come from it.

## How it showed

One node of two is down, so `deposit --replace=1` gets 503 and keeps trying. `admin retire` of deposit 1 exits with 0, and hits stop. The node returns, the command's own retry gets deposit 2, and the run is searched again. Nobody is warned.

## Cause

By reading, `curators/deposits.rs` asks `revival_of` at each attempt, so a retry after the retirement becomes a revival. Nothing in it says that the curator gave the command before.

## Fix

With a number too, the command asks for the lab's removals as it begins, and every attempt carries that tag. The lab refuses a revival with 409 if its tag is another, after a withdrawal as after a retirement.

## Tests

The quick test is `a_revival_overrules_only_the_removals_that_its_sender_has_seen`, and the probe is `retried_replacement_revives_a_retired_run`.

## Cost and limits

A revival must be repeated if the lab or the directory did not answer when it began, or if any deposit is removed during it. A client that sends no tag, such as 0.3.0, is not guarded.
