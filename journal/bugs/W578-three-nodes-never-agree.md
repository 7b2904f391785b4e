# W578: A lab whose nodes come back with two histories can stay unconfirmed

It is open. Seed 90,035,091 of `abandoned_histories_come_back` shows it, at 14b2d6fc too.

## How it shows

After several restores the directory has none of a lab's records. Two nodes have a short history, and the third a long one that it knows to be published. In the 60 s after the last fault the lab is not confirmed, and some withdrawn deposit stays on a disk. We did not test whether a restart ends that.

## Cause

It is traced only in part. One of the two nodes reads the directory and rewrites its ledger about once a second, and ends up with the short history each time. We take it that it gives way to the third node, and then takes those records again from the other. That one keeps them, since it has been in one pass from before the last fault. We have not found out what it waits for.

## Tests

Only that seed.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Give every pass a deadline, and see [family 1](../review-of-0.5.md#families-with-one-cause).
