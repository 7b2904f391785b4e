# F651: a listed deamidation is still lost beside another one, or in some notations

Found by a tester of the fix of [F643](F643-listed-deamidation-is-still-lost.md), of which it is the rest. It is open.

## How it shows

The peptide is saved without a deamidation that its row lists, and without an error:

- the modified peptide `AN[115]N…` beside `2N(0.984016), 3N(0.984016)`;
- the modified peptide `AM[Oxidation]N…` beside `3-UNIMOD:7`, or beside `M2(15.995); N3(0.984)` in `PTM`;
- `AM[Oxidation]R…` beside `Citrullination`, which has the same mass.

## Cause

These lists are not applied to the sequence. `Peptide::check_deamidation` knows only a few spellings, and asks whether the peptide has a deamidation, not how many.
The missing 0.984 Da then pass for an isotope error.

## Why it is open

It was found when there was no time left to test a fix, and none was tried.

## Tests

`probes/deamidation_is_lost_in_other_notations.py` is expected to fail.
