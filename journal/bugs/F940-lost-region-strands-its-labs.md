# F940: A lost region strands its labs

Found in a review of 0.2.0, and present in every release. It costs coverage, and the answers name the labs.

## How it shows

A region loses its aggregators for good, or only its two leaves. Its labs run on and give receipts, but stay `unreachable` until each edits its file and restarts.

## Cause

A node read its parents from its file once, and dialled no others.

## Fix

Aggregators register, and each node chooses its parents from what it has learnt: see [the tree that heals](../healing-tree.md).

## Tests

`checks/probes/coverage/lost_region_strands_its_labs.py` is the first case. `lab_without_leaves_is_covered_in_time.py` holds five kinds of loss to 15 s, and `lab_at_other_leaves_keeps_its_secrets.py` checks what the other leaves may see.
`directory/src/tree/tests.rs` has the rules, on a clock of their own.
