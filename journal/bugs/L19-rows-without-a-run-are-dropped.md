# L19: Matches with a blank run were dropped in silence

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

A table named each of its runs only in its first row. Of five passing matches, one was saved.

## Cause

A row without a run belonged to none, and nothing counted it.

## Fix

A file of several runs is refused if a passing target names none. Filling the cell from the row above would be a guess, which sorting the rows makes wrong.

## Tests

The probe `rows_with_a_blank_run_are_dropped_in_silence` fails without the fix. The crate's test is `a_match_must_name_its_run_if_there_are_several`.

## Cost

Merged cells must be filled in.
