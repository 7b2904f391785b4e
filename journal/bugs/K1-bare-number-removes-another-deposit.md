# K1: After a restore, a bare number withdraws another deposit for good

It was found by an independent tester of the known issues. It is what [F810](F810-bare-number-after-a-restore.md) left. It is open.

## How it shows

The lab and the directory go back to a backup, and file B gets the number that A had. `DELETE /v1/deposits/1`, meant for A, gets 200 and erases B, which gets 409 from then on.
That happens if all gateways' disks went back too, if no gateway runs or all are paused, if all crashed within 2 s of A's receipt, or if none can save its file. With well gateways it happens for 0.5 s after B's receipt.

## Suspected cause

Only gateways remember the old numbers (`directory/seen_histories.rs`), and the lab does not wait for their word.

## Leads

Removing by a bare number could get 503 until half the gateways have compared the lab's history in this era. Where every disk went back, the mesh looks as it does after a restart, so only a required digest helps. [That was once rejected](../digests-for-removals.md), to spare scripts.

## Tests

`checks/probes/removals/bare_number_removes_another_deposit.py` is expected to fail, and its control to pass.
