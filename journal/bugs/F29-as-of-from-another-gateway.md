# F29: `as_of` with another gateway's counts found healthy labs `behind`

Found by the promise check.

## How it showed

[The promise check](../promise-check.md) took the counts of one gateway's answer, and at once sent them to the other in `as_of`. Up to five healthy labs were missing as `behind`, after only 40 ms.

## Cause

A gateway reads the directory twice a second. It gave up on any count that it had not heard of yet, although the lab had reached it.

## Fix

The gateway now reads the directory first, and waits for that for up to half of the batch's time. It does not wait if it has not reached the directory for 4 s.

## Tests

`as_of_may_name_a_count_that_the_gateway_has_not_heard_of_yet` searches each deposit by the number on its receipt, at once.

## Cost

Such a batch takes a round trip to the directory more. So does one that names a count which does not exist. A gateway reads the directory at most ten times a second.
