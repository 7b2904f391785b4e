# R37: An SDRF's abbreviations can give a wrong context

This is what [the fix of R35](R35-sdrf-misreads-other-spellings.md) leaves. Its author found it.

## How it shows

`2026-01-15 to 06-30` is published as January. A pool of `HC`, a healthy control, and a row without a disease is published as `HC`.

## Cause

`is_within` sees a second date only at a year or after a slash, and `HEALTHY` is a list of words. Parsing the whole date would mend the first. To leave out any disease that some row lacks would mend the second, but would also take true diseases from pools. Neither has been tried.

## Tests

The probe `sdrf_misreads_abbreviations` is expected to fail.
