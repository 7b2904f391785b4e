# G23: `--replace=N` just after a retirement is sometimes refused, with a false reason

An independent tester of the fixes of replacements found it. It came with the fix of [G10](G10-unfinished-replacement-revives-a-retired-run.md). It is open.

## How it shows

`admin retire` of deposit 2 exits with 0. A `--replace=2` that begins at once gets 409, "has since been withdrawn or replaced". A repeat 4 s later is saved. It showed in 2 of 5 runs.

## Cause

By reading, `curators/deposits.rs` asks `revival_of` before the node has heard of the retirement. The upload is so a plain replacement, which the retirement then bars.

## Leads

Read the directory before that question.

## Tests

The probe `replace_after_a_retirement_is_refused` is expected to fail.
