# Why weak matches were wrong more often than their q-values said

## The problem

Of the federation's real queries with a q-value of at most 0.01, 8 of 245 disagreed with their label ([K19](bugs/K18-near-isomers-are-identified.md)). Seven were weak, with margins of 0.07 to 0.18, and no decoy got so far.
Their precursors gave them away: four lay 15 to 18 ppm off, and three of those needed an isotope error. Two show seven and six ions of an abundant HSP90 peptide. They look like second peptides in the isolation window, whose mass falls anywhere in the search's window. A decoy is shifted by 54 Da, and so has none.

## What was tried

The cells count wrong matches among the labelled ones at a q-value of 0.01.

| Rule | 11 real runs | Albumin run | Only annotated peaks |
|---|---|---|---|
| 0.4.0 | 8 of 245 | 2 of 188 | 18 of 4,441 |
| Margins count by their ions, up to 8 | 7 of 244 | 2 of 188 | 19 of 4,442 |
| Targets and decoys beyond three deviations of the file's errors are dropped | 4 of 240 | 2 of 186 | 21 of 4,444 |
| Both lose by the likelihood of their error in the file | 2 of 238 | 2 of 187 | 14 of 4,437 |
| A weak target beyond 10 ppm counts half | 6 of 243 | 2 of 187 | 13 of 4,436 |
| A weak target counts by a Gaussian of 6 ppm | 2 of 237 | 2 of 187 | 9 of 4,432 |
| **The same, of 10 ppm** | 3 of 239 | 2 of 187 | 9 of 4,432 |

The likelihood in the file is the better statistic, and lost for two reasons. It needs the mass error in each `winner`, and the Python package of 0.4.0 refuses a winner with an unknown field.
And lowering decoys lowers the tail from which a file's least margin is drawn, which would loosen `confident`.

The chosen rule touches only targets under a margin of 0.3. So no verdict changes, and no q-value can fall. 10 ppm spares a run that is a little off centre. It costs one right match in each of the first two sets.

## What this does not show

All three sets were in view. The rule catches only those second peptides that lie far off, which is about half. The tables of generated spectra were not measured again; their q-values can only have become more cautious.
