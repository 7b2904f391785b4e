# M1, R6: `results.ssl` named the wrong spectrum, or none

Found by independent testers of outside formats (M1) and of files (R6).

## How it showed

For a filtered mzML with ids `index=N`, 136 of 150 rows named another peptide's spectrum. Waters' `function=2 process=0 scan=7` was written as `7`, which every function has.

## Cause

The writer copied an id `index=N`, which BiblioSpec takes for a place, and cut any id with `scan=` to that number.

## Fix

`index=` is followed by the spectrum's place. A bare number is written only if the id says nothing else, and any other id is written whole. Neither Skyline nor BiblioSpec was run: the probe has the rules of BiblioSpec's source.

## Tests

The probe `ssl_names_the_wrong_spectrum` fails without the fix. The crate's test is `a_spectrum_is_named_as_bibliospec_finds_it`.

## Cost

Our own reader takes `index=N` for an id first, so a filtered run does not fit its `results.ssl` in `deposit`. Give it `psms.tsv`.
