# G22: A `--replace=N` that is still retrying brings a retired run back

An independent tester of the fixes of replacements found it. It is a gap in the fix of [G10](G10-unfinished-replacement-revives-a-retired-run.md), and did not come from it. It is open.

## How it shows

One node of two is down, so `deposit --replace=1` gets 503 and keeps trying. `admin retire` of deposit 1 exits with 0, and hits stop. The node returns, the command's own retry gets deposit 2, and the run is searched again. Nobody is warned.

## Cause

By reading, `curators/deposits.rs` asks `revival_of` at each attempt, so a retry after the retirement becomes a revival. Nothing in it says that the curator gave the command before.

## Leads

The command could say which removals it had seen when it began, as a bare `--replace` does, and the lab could refuse a revival after any other.

## Tests

The probe `retried_replacement_revives_a_retired_run` is expected to fail.
