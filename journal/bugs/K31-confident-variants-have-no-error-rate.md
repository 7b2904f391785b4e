# K31: Confident variants have no error rate, and some are wrong

Found by the developer of [the search for variants](../variants.md). The fix of [I3](I3-known-peptides-are-confident-variants.md) removed wild types and known peptides. The rest is open.

## How it shows

With one residue replaced in 248 real spectra, 1 to 7% of the confident variants have a wrong site or shift, and 0 to 2 are of an unrelated peptide.

## Cause

`identify/src/shifted` calls a variant confident by a fixed margin, and no decoy estimates its errors. Most wrong sites lie within `first_site` to `last_site`, where no ion decides.

## Tests

`confident_variants_are_wrong.py` allows 1%, as `identify` does for its other matches. The example `planted_variants` measures more seeds.
