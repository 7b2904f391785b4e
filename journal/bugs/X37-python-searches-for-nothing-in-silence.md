# X37: Python found nothing in silence for a filter by `None`, or as of an answer without labs

An independent tester of clients and files found it.

## How it showed

`where={"organism": None}` had no hit, no error and no warning. So had `as_of` an answer that had covered no lab, which the command refuses (PY-4).

## Cause

The package made a text of any value, so it searched for an organism called `None`. It lacked the command's check of `as_of`.

## Fix

A value that is neither a text nor a whole number is a `TypeError`. Dates are left to the mesh, which checks their form. An `as_of` without a lab is a `ValueError`.

## Tests

`test_a_filter_by_something_that_is_no_text_is_refused`, `test_as_of_a_search_that_covered_no_lab_is_refused`, and the probe `python_searches_for_nothing_in_silence`.

## Cost

A program that passes another kind of object must call `str` on it.
