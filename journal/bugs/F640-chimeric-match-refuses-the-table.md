# F640: a chimeric spectrum's second match gets a table with probabilities refused

Found by a tester of the fix of [F537](F537-estimate-drops-spectra-of-one-scan-number.md), which caused it.

## How it shows

A table had probabilities and no q-values. One spectrum had a second, worse match, 4 m/z from its precursor. The deposit was refused, and the error asked whether the table was another run's.
Before that fix, the better match was saved.

## Cause

Rows whose precursors lie over 3.1 m/z apart no longer compete before the estimate (`identifications/confidence.rs`). So the worse one gets a q-value, finds no spectrum, and is a problem.

## The fix

A match now finds its spectrum anywhere in an isolation window of 25 m/z to each side. It then competes with the others there, and is listed if it loses. See [dialects.md](../dialects.md).

## Tests

`checks/probes/readers/chimeric_match_refuses_the_table.py`, which fails with 0.2.0, and `the_further_matches_of_a_spectrum_are_listed_and_do_not_count_against_its_table`.
