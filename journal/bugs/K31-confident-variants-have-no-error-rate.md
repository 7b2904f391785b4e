# K31: Confident variants had a wrong site or shift

Found by the developer of [the search for variants](../variants.md). The fix of [I3](I3-known-peptides-are-confident-variants.md) had removed wild types and known peptides.

## How it showed

With one residue replaced in real spectra, 8 of 196 confident variants had a wrong site or shift. Other draws had 2 to 9%.

## Cause

The margin only weighed one peptide against another. Where no ion decided between two sites, the more common change was reported, and called confident: 25 such rows were right and 32 wrong.
Two shifts that both fit the precursor, such as those to Q and to K, were not held against the fragments at all.

## Fix

Each change that fits the precursor is weighed with its exact mass, and the best is reported. It is confident only if the ions prefer it to every other such change, at any site and isotope peak (`identify/shifted/placing.rs`).
A range of sites is fine if only one of its residues can change by that mass. An undecided row stays in the table.

## What we tried

Each row sums eight draws of the probe's scene. The share in brackets is of the right rows that 0.3.0 has in the same draws.

| Rule | Seeds | Right | Wrong |
|---|---|---|---|
| 0.3.0 | 41 to 48 | 1,537 | 72 |
| No other explained site earns as much, with the measured shift | | 1,487 (96.7%) | 22 |
| Exact masses, and any lead | | 1,516 (98.6%) | 6 |
| Exact masses, and a lead of 0.6 | | 1,495 (97.3%) | 5 |
| The same | 51 to 58 | 1,488 (97.7%) | 13 |
| 0.3.0 | 61 to 68 | 1,524 | 71 |
| **A lead of 0.6, and its ions also weigh more** | | 1,488 (97.6%) | 8 |

Without the last condition the probe had 2 wrong rows of 185, and failed. In one, a faint y ion overruled a strong b ion. So the probe's own draw helped to choose the rule, and only the seeds 61 to 68 check it. There 0.5% are wrong, in place of 4.5%.
To demand that `first_site` equal `last_site` would have lost 17% of the right rows.

The example `planted_variants` edits the library instead, among 930,000 peptides. With the seeds 11 to 16, 4 of 963 found variants are misplaced, in place of 35 of 1,000. Two more rows are of an unrelated peptide, as before.
Its 959 right rows are 99.4% of those before this fix, but only 92% of the 1,046 that [were recorded before I3](../variants.md). Since that fix, a peptide of the FASTA file is no confident variant.

## Tests

The probe `confident_variants_are_wrong`, which now has 1 wrong row of 184. `identify/tests/variants.rs` has `a_site_that_no_ion_decides_is_not_confident` and `the_fragments_choose_between_two_shifts_that_fit_the_precursor`.

## Cost, and what is left

About 2% of the rightly placed variants are no longer confident. Nor is a shift with no explanation whose site is open. A stray peak can still favour a wrong site, and no decoy estimates how often it does.
