# S52: A restart of the directory gives curators 403

The short promise check found it. It came from the fix of S43.

## How it showed

A curator got 403, which no client retries, if the directory restarted while the lab checked it.

## Cause

`NewEra` counted as a lasting refusal. By reading, so did `NotAMember`, which a lab also mends by itself.

## Fix

Both give 503, and a revocation still gives 403. That costs nothing.

## Tests

`a_failure_of_the_directory_that_the_lab_mends_is_worth_a_retry`.
