# M2: Gzip with empty blocks stopped a gateway for others

An independent tester of outside formats found it. Release 0.3.0 has it.

## How it shows

Gzip whose blocks give no byte takes 20 times as long as JSON. It shut large batches out of any gateway, and nearly all batches out of one with a single thread.

## Cause

A body is charged by its length, but each block has Huffman tables to build, and nothing bounded their number.

## Fix

The gateway inflates block by block, and refuses a stream with more than 1,024 blocks and one for each 256 bytes. A bound on input for each byte of output would not do, since a tiny block can repeat earlier bytes.

## Tests

`a_body_may_be_flushed_now_and_then_but_not_all_the_time` in `node`, and the probes `empty_gzip_blocks_stop_a_gateway` and `empty_gzip_blocks_shut_out_large_batches`.

## Cost

A client that flushes a long body more often than every 512 bytes gets 400. Ours never flush. A lab's readers of gzip have no such bound, but only curators reach them.
