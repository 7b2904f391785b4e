# W234: A library's q-value with a decimal comma passes the cut

It is open.

## How it shows

An MGF has `QVALUE=0,5`, or an MSP has `QValue=0,5` in its comment. The entry is taken with no warning, while one with `0.5` is left out. So is one with `50%`. We know no tool that writes these.

## Cause

`fields::q_value` in `formats` takes all that it cannot parse for a missing q-value, since tools write words there.

## Leads

Make an entry faulty if its q-value begins with a digit and is no number.

## Tests

`q_value_with_a_comma_passes_the_cut.py` is expected to fail, and its control to pass.
