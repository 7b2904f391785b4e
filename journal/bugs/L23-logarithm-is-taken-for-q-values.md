# L23: A column `-log10(q-value)` was taken for q-values

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

Only the matches with a q-value of 1 were published, since their logarithm is 0.

## Cause

Any name with `qvalue` in it was taken, and no value was too high.

## Fix

A name that speaks of a logarithm is no q-value's, in any format. A table with a q-value over 2 is refused. The bound is not 1, since an estimate without a cap can be a little over that.

## Tests

The probe `logarithm_of_q_values_deposits_the_worst` fails without the fix. The crate's test is `a_logarithm_is_no_q_value`.

## Cost

Such a table needs a column of plain q-values.
