# O24: `join` refuses the same peers in another order

An independent tester of the operators' fixes found it. It came from [the fix of P37](P37-join-ignores-its-flags-on-an-old-folder.md).

## How it shows

It says that `--peer` does not agree with the folder's file. The invitation stays good.

## Cause

It compares lists, and not sets.

## Fix

`--peer` and `--allow-leaf` are compared as sets. That costs nothing.

## Tests

The probe `join_refuses_the_same_peers_in_another_order`, and `the_order_of_repeated_flags_does_not_count`.
