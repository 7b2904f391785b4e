# G23: `--replace=N` just after a retirement is sometimes refused, with a false reason

An independent tester of the fixes of replacements found it. It came with the fix of [G10](G10-unfinished-replacement-revives-a-retired-run.md).

## How it showed

`admin retire` of deposit 2 exits with 0. A `--replace=2` that begins at once gets 409, "has since been withdrawn or replaced". A repeat 4 s later is saved. It showed in 2 of 5 runs.

## Cause

By reading, `curators/deposits.rs` asks `revival_of` before the node has heard of the retirement. The upload is so a plain replacement, which the retirement then bars.

## Fix

`--replace=N` begins with `GET /v1/removals?confirmed=true`, for which the node reads the directory. The upload then goes to that node.

## Tests

The probe is `replace_after_a_retirement_is_refused`. It shows the bug only now and then, and there is no quick test.

## Cost and limits

`--replace=N` waits for one more read of the directory, which takes up to 8 s if that is down. A client that does not ask so can still be refused once.
