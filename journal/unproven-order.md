# When a peak proves the order of two residues

## The problem

Most identified matches that disagree with a database search are near-isomers ([K18](bugs/K18-near-isomers-are-identified.md)). Stricter rivals had cost 13% of the right matches, and where no ion differs no rule can tell.
So the match stays, and `unproven_order` must say what the spectrum leaves open. That column took any trusted peak at a b or y ion as proof. Both wrong matches of the albumin run (`YICENQDSISSK` for `YICDNQDTISSK`) claimed bonds that their peptide lacks.

## What was tried

The real spectra whose peptide a lab holds were edited into isomers: neighbours swapped, residues swapped at a distance, or two neighbours replaced. 239 stayed confident as the library's peptide.
The cost is the share of bonds that stay proven in 394 right matches of the federation's queries and the albumin run. The rules were compared in a Python model.

| Rule | Isomers that claim a false bond | Bonds of right matches that are proven | The two real isomers |
|---|---|---|---|
| Any trusted peak | 21 | 87.6% | False claims |
| Not an isotope of a higher peak | 15 | 87.3% | False claims |
| Not another ion of the match | 17 | 87.2% | False claims |
| No isomer has as many ions there | 1 | 79.5% | Bracketed |
| No isomer has ions as high | 6 | 85.6% | Bracketed |
| That, the isotopes, and a lone peak must reach 3% | 6 | 82.0% | Bracketed |
| That, the isotopes, and an isomer needs only half the height | 2 | 84.3% | Bracketed |
| **No isomer's ions as high, no isotope, no other ion** | 3 | 85.0% | Bracketed |

Counting ions lets one noise peak undo a bond with a strong y ion, so heights decide.

With other edits, which were not used to choose, the real code went from 29 to 2 false claims among 271 (`isomer_claims_an_unproven_order.py`). No verdict changes, so all right matches stay: 224, 176 and 4,423 in the three real sets.
Of the 224, 178 now have a bracket somewhere, where 161 had.

## A wrong turn

The first edits gave 76 false claims in 282, and no rule helped much. The edit moved a peak by the first explanation that it found, which was often a loss from an ion that stays. So the true ion stayed too. It now tries plain y and b ions first.

## What is left

One real match, `SETAPAAPAAAPPAEK` against Comet's `SETAPAAPAAPAPAEK`, still claims the disputed bond, because its ion is there. Both are peptides of histones, and the spectrum may hold both.
A modification's site is not an order of residues, and the column says nothing of it.
