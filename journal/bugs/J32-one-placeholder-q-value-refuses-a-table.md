# J32: One q-value of 512 or Inf refused a sound table

An independent tester of the readers' fixes found it. It came from [the fix of L23](L23-logarithm-is-taken-for-q-values.md), and was never released.

## How it shows

The table was refused with the advice to name the column, and naming it changed nothing.

## Cause

The check of a q-value's range ran whoever had chosen the column.

## Fix

A column that the curator has named may hold any number, and such a row passes no cut. Such a table still needs `--column q_value=NAME`, which 0.3.0 did not.

## Tests

The probe `one_placeholder_q_value_refuses_a_table`.
