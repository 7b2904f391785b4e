# X41: `HeLa` did not find `HeLa (RRID:CVCL_0030)`

An independent tester of clients and files found it. It came from the fix of [X36](X36-remark-in-brackets-is-dropped.md). 0.3.0 misses such a deposit too.

## How it showed

A filter for the name found nothing, although the lab was covered. So it was with `Vero (ATCC:CCL-81)` (CTX-1).

## Cause

`may_be_a_term` tested only the part of the code before its first `_`, `-` or `.`.

## Fix

The code is cut only at `.`, which still keeps `Ct:38.5` out.

## Tests

`a_deposit_is_found_by_the_name_before_a_term_but_not_before_a_remark`, and the probe `term_with_a_dash_hides_its_name`.

## Cost

A range such as `(age:20-30)` has a term's shape, so the name before it finds the deposit.
