# F802: a fragment that a table listed twice lowered every score

## How it showed

Joined libraries that share a precursor are refused, with the advice to sort them. The sorted table was deposited without a warning, and its own spectra then scored 0.707 in place of 1. No release had it.

## Cause

Each row became a peak. A query's peak pairs with only one of the two, and the other still counts in the length of the library's vector.

## Fix

Rows of one entry with the same fragment m/z are one peak, with the highest intensity. That also suits two ions of one mass.

## Tests

`a_fragment_that_is_listed_twice_is_one_peak`.
