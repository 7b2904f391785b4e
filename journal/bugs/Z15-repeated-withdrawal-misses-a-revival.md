# Z15: A repeated withdrawal missed a revival that was under way at another node

The lab's simulation found it. It came with [the count of revivals](../lines.md#how-a-ledger-remembers-that-a-line-is-closed).

## How it shows

A curator begins to bring a withdrawn run back at one node, and withdraws it again at another. That is confirmed, and the revival is then published.

## Cause

By the trace, the reviving node knew of an unconfirmed withdrawal that the other did not. So that one closed a count which the revival had overruled already.

## Fix

A repeated withdrawal closes the line once more after its first confirmation, which has brought its peers' marks, and confirms that too. So it takes twice as long.
A node that is cut off, and alone knows of several withdrawals, could still be further ahead. That belongs to [S15](S15-replacements-after-a-lost-disk.md).

## Test

Seed 566 of `they_do_so_too_if_runs_are_replaced` failed without the fix. It was not staged on real processes.
