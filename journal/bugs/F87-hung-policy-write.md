# F87: a node whose write of the policy hung passed for healthy

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

It was found by reading. A node that has not saved a change must fail `/healthz`, since a restart would forget the change. If the write neither ended nor failed, it gave 200 for good.

## Cause

Only a write's error counted as a failure.

## Fix

A write that has not ended after 10 s is reported as one that failed is, at `/healthz` and in `status`, until it ends.

## Tests

`a_write_of_the_policy_that_hangs_is_reported_until_it_ends`, in `lab/tests/lab/policy.rs`.

## Cost

None.

## Review

In a real lab of three, one node's rename of the policy was made to hang. The command named that node as not told. Its `/healthz` gave 200 at first, then 503, and 200 again once the rename had ended. Nothing was found.
