# F731: a variant passed for the peptide that a lab held

## How it showed

Real spectra were edited from N to D or from Q to E. 60 of 123 were confident as the unedited peptide, on the +1 isotope. So were 25 of 187 with other
substitutions, such as V to T on the +2 isotope.

## Cause

These changes come within 20 ppm of an isotope step, and the spectrum keeps half of its ions. The margin sees only rivals that some lab holds.

## Fix

`identify/src/variant/` makes the rivals itself, and counts the ions that tell each from the match. A match that loses has the verdict `variant`.

## Tests

`a_variant_does_not_pass_for_the_peptide_that_is_held` in `identify/tests/variants.rs`. `variant_is_not_an_isotope` and `other_variants_are_refused` in `checks/probes/clients/identification.py` fail with 0.2.0.

## Cost

A few right matches are refused, and a few variants still pass where no ion tells. [The evaluation](../../docs/evaluation/error-rates.md) has the counts.

Tried by somebody who did not write it: of 300 made-up TMT spectra with D for N, all were variants, and all 300 unedited ones were confident. NIST's ion-trap library of albumin, searched against itself at 0.5 Da, had 16 variants among 725.
No real TMT run was tried. The check was too slow for long peptides, which is [F800](F800-long-peptides-miss-the-deadline.md).
