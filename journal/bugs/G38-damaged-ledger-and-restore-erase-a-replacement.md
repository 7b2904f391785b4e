# G38: A damaged ledger and a restored directory can erase a replacement that has a receipt

The lab's simulation found it among 480,000 new schedules (seed 52030660). It is open, no fix has been tried, and it has not been shown on real processes.

## How it shows

At a lab of one node, deposit 2 has replaced deposit 1. The directory is restored from before both, and the node's ledger is damaged before it has given them back. The node then withdraws deposit 2 for good.

## Cause

This is from the trace. The damaged ledger still has "deposit 1 is retired", but no longer that it was withdrawn, and the restored directory calls nothing published.
So deposit 2 seems to be the unfinished replacement of a retired deposit, which `judge` in `lab/machine/line_keeper.rs` withdraws (G10). It fails without the fix of G36 too.
A ledger that was damaged should not count as proof that a replacement never took over.

## Tests

`a_replacement_outlasts_a_damaged_ledger_and_a_restored_directory` plays that seed, and is expected to fail.
