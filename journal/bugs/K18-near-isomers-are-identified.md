# K18, K19: Isomers that few ions tell apart are identified, and the q-value alone is too low

Found by the developer who [made variants compete with a match](../relatives-and-variants.md). K18 is what is left of F731, and K19 came with its fix. Both are mended as far as a spectrum allows: [a result no longer claims an order that its ions do not prove](../unproven-order.md), and [a weak match counts by its mass error](../weak-matches.md).
An isomer that no ion tells apart is [an inherent limit](../../docs/reference/inherent-limits.md#identification).

## How it shows

K18: [the fix of K17](K17-isomers-that-ions-tell-apart-are-confident.md) refuses about 70% of the real spectra that were edited into an isomer and passed before. The rest are still confident as the library's peptide.
So a rate such as `--fdr 0.002` is not assured.

K19: of the federation's real queries with a `q_value` of at most 0.01, 8 of 245 disagree with their label. Release 0.2.0 had 1 of 201. Among the `identified`, 1 of 225 does.

## Cause

A decoy has another precursor, so it does not model an isomer. A rival is made for it, but wins only if enough ions tell the two apart.
K19 came with the decoys' new shift, whose decoys find fewer near misses.

## What was tried before

K18: to let any one ion decide between neighbours leaves 22 of 196 isomers in place of 57. But it keeps only 196 of 226 right matches, and 162 of 212 at 0.5 Da. Where no ion differs, no rule can tell.

K19: the new rivals removed none of the eight. They took the albumin run from 3 of 191 to 2 of 188, and the queries with only annotated peaks from 24 of 4,448 to 18 of 4,441.
One of the eight is an isomer. Seven are weak matches, with margins of 0.07 to 0.18, that are unrelated to their label. Three of those peptides are the label of another spectrum of the set, and a fourth shows eight bonds in a row.
So they may be second peptides that were isolated with the labelled one, which we did not prove.

To give no q-value to a match that is not confident would pass the probe. We did not, since it would only repeat `identified`, and take a value away that is right on generated runs.

## Tests

`q_value_alone_lets_wrong_matches_through.py` shows K19, and `isomer_claims_an_unproven_order.py` K18. `identification.py` has real spectra with one residue edited, and allows four of them.
