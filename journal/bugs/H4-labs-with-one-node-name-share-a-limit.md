# H4: Labs whose nodes bore one name shared one limit at a leaf

It was found by an independent tester of the core.

## How it shows

Forty labs each call their node `main`. After their leaves restart, the last is covered 23 s later. With names of their own it takes under a second.

## Cause

`node/aggregator/labs.rs` keeps its shares by the node's name alone.

## Fix

A share belongs to a lab's id and a node's name together. That also parts their rations of long texts, and their turns at decoding. The limit on connections had the same mistake. It costs nothing.

## Tests

The probe `coverage/labs_with_one_node_name_share_a_limit.py`.
