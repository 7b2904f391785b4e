# Q5, X12: ISO's names of countries matched nothing

It was found by an independent tester of searching, and one of hostile input.

## How it showed

A deposit from `Tanzania, United Republic of` was saved without a warning, and answers for `TZ` were `complete` without it.

## Cause

The vocabulary had only the spellings of one crate, with their words in one order.

## Fix

A country's name is now also known by its set of words, and `countries.txt` adds the names that the crate lacks. A receipt warns of a country that is still unknown. Only a lab applies a filter, so this needs no level.

## Tests

`names_terms_and_codes_of_one_thing_match` in `vocabulary.rs`. It is staged by `iso_names_of_countries_match_nothing.py` and `iso_names_of_countries_are_unknown.py`.

## Cost

A lab's node of 0.3.0 still misses those names.
