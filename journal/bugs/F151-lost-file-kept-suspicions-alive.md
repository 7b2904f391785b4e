# F151: a lost file of records kept suspicions from being settled

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

It was found by reading. While most replicas lacked a file of sealed records, as after restoring an incomplete backup, no node could settle [who is revoked](F55-false-revocations-at-a-start.md).
A key that was wrongly suspected stayed shut out, and every node that had started since asked all replicas once a second.

## Cause

A replica called itself up to date only if its `/healthz` passed, which a missing file prevents. Revocations are not in those files.

## Fix

Missing files no longer count for that answer.

## Tests

`replicas_that_lack_a_file_still_settle_who_is_revoked`.

## Cost

None.

## Review

The test fails with the fix switched off. Nothing more was found.
