# F640: a chimeric spectrum's second match gets a table with probabilities refused

Found by a tester of the fix of [F537](F537-estimate-drops-spectra-of-one-scan-number.md), which caused it. It is open.

## How it shows

A table had probabilities and no q-values. One spectrum had a second, worse match, 4 m/z from its precursor. The deposit was refused, and the error asked whether the table was another run's.
Before that fix, the better match was saved.

## Cause

Rows whose precursors lie over 3.1 m/z apart no longer compete before the estimate (`identifications/confidence.rs`). So the worse one gets a q-value, finds no spectrum, and is a problem.

## Why it is open

It was found when there was no time left to test a fix, and none was tried. The fix of F537 stays, since without it spectra are dropped in silence. The error here is loud, and `--skip-invalid` gets past it.

## Tests

`probes/chimeric_match_refuses_the_table.py` is expected to fail.
