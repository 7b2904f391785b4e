# X5, M2: One token's bodies leave others with no reply by the deadline

They were found by independent testers of stress and of outside formats. They are open.

## How it shows

- X5: one token sends 32 MiB to `/v1/q-values`, three at a time. Of another researcher's 20 batches of 9 MB, 18 had no reply after 3 s.
- M2: gzip whose blocks give no byte takes 20 times as long as JSON. It shuts large batches out of any gateway, and nearly all batches out of one with a single thread.

## Suspected cause

All researchers share one turn for bodies over 8 MiB, and the wait for it has no deadline (`node/gateway/resource_shares.rs`). A gzipped body's work is judged by its size, and only its output is bounded.

## Leads

Give the turn by researcher, refuse at the deadline, and bound the number of blocks.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `floods/huge_bodies_hold_up_others.py`
- `floods/empty_gzip_blocks_stop_a_gateway.py`
- `floods/empty_gzip_blocks_shut_out_large_batches.py`
