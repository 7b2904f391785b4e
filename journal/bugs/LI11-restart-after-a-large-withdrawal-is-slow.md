# LI11: A node that restarts after a large withdrawal answers nobody until it has hashed the whole deposit

Found in 0.5.0 by the tester of the limits.

A node crashed just after it had withdrawn 8 million spectra. It was covered 10 to 13 s after its start.

## Cause

A start waits for the erasure, and that first read the whole file for its hashes.

## Fix

The hashes are ready from the time the deposit is saved, and the same lab is covered after 0.9 s. If they are not, the erasure waits 2 s for them, and is tried again while the node answers.

## What it cost

A large deposit that was never hashed stays on the disk, unsearched, for as long as that takes, and `/healthz` says so.

## Tests

- The probe [`restart_after_a_large_withdrawal_is_slow`](../../checks/probes/removals/restart_after_a_large_withdrawal_is_slow.py)
