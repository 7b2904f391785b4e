# L20: A look-up refused a filter whose value has a semicolon

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

`search --where "disease=HIV; malaria"` found a deposit, and `lookup` with the same flag failed.

## Cause

The query parameter parts its conditions with semicolons, and had no escape.

## Fix

A value's own semicolon is doubled, which used to be an error. The command and Python do that. Joining any piece without `=` to the one before would have turned a mistyped condition into a filter that finds nothing.

## Tests

The probe `lookup_refuses_a_filter_with_a_semicolon` fails without the fix.

## Cost

A gateway of 0.3.0 still refuses such a look-up.
