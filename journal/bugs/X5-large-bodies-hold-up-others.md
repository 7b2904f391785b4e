# X5: One token's bodies leave others with no reply by the deadline

It was found by an independent tester of stress. It is open.

## How it shows

One token sends 32 MiB to `/v1/q-values`, three at a time. Of another researcher's 20 batches of 9 MB, 18 had no reply after 3 s.

## Suspected cause

All researchers share one turn for bodies over 8 MiB, and the wait for it has no deadline (`node/gateway/resource_shares.rs`).

## Leads

Give the turn by researcher, and refuse at the deadline.

## Tests

The probe `floods/huge_bodies_hold_up_others.py` is expected to fail, and its control to pass.
