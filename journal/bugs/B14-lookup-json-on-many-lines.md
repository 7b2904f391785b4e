# B14: `lookup --json` did not end with one JSON object

Found by the testers of 8bd944f.

## How it showed

Its last line was `}` (`checks/probes/clients/lookup_json_is_not_one_line.py`).

## Cause

It printed indented JSON.

## Fix

It prints one line. No other command indents its output.

## Tests

`the_last_line_of_a_lookup_in_json_is_the_whole_answer` in `operating/files.rs`.

## Cost

None.

## Review

The last line of a real look-up is the whole answer, and no other command has an indenting writer.
