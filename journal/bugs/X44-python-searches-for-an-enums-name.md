# X44: Python searched for the name of a `(str, Enum)` member

An independent tester of clients and files found it.

## How it showed

`where={"organism": Organism.HUMAN}`, which equals `"human"`, searched for `Organism.HUMAN`. There was no hit, error or warning (PY-4).

## Cause

`_texts` called `str` on what was a text already.

## Fix

A subclass of `str` gives its own text.

## Tests

`test_a_filter_by_a_member_of_an_enum_searches_for_its_text`, and the probe `python_searches_for_an_enums_name`.

## Cost

None.
