# K17, K18: Isomers that their own ions tell apart were confident

Found by the developers who [made variants compete with a match](../relatives-and-variants.md) and who [judged each file by itself](../judging-each-file.md). [The rest of K18](K18-near-isomers-are-identified.md) is open.

## How it showed

K18: a made-up run had ten each of three kinds of isomer: two residues swapped at a distance, AG for Q, and D for N among 52 residues. All 30 were identified as the library's peptide.

K17: with 25 true matches among 10,000 or 30,000 spectra, 2.5 to 3.1% of the confident ones were wrong in `error_rates --library mislabelled --seed 203 --small-runs --queries 100000`. They were isomers such as `SLTATDLK` for `VTTATDLK`.

## Cause

A decoy has another precursor, so it does not model an isomer. The rivals of a match were only one replaced residue, swapped neighbours, and moved methylenes or modifications. A peptide of over 50 residues had none.

## Fix

Any two replacements that keep the mass are now a rival, up to six bonds apart, and so are two residues in the place of one (`identify/variant/isomers.rs`).
Between neighbours one scored y ion is enough, if the match has no ion there. The ions are now listed by bond, so the limit of 50 residues is gone.

## What we tried

We edited the real spectra whose peptide a lab holds into isomers, and moved their peaks. The cells count confident matches.

| Rule | Right, of the 11 real runs | The same at 0.5 Da | Wrong: two neighbours replaced | Wrong: swapped at a distance |
|---|---|---|---|---|
| Before | 226 | 212 | 196 | 92 |
| Neighbours lead by 2 ions, and others by 3 | 225 | 209 | 138 | 33 |
| That, but others by 2 | 223 | 206 | 136 | 13 |
| That, but within 3 bonds, or 12 | 225 | 209 | 138 | 60, 30 |
| That, but neighbours by any one ion | 196 | 162 | 22 | 20 |
| That, but neighbours by one b or y ion with a tenth of the highest intensity | 221 | 204 | 68 | 26 |
| **That, but neighbours by one scored y ion** | 224 | 208 | 57 | 27 |

We expected a lead of two ions to do. But most real bonds show only their y ion, and b1 never shows.
To pass over peaks that could be a loss or an isotope peak of another ion saved one right match and let four isomers pass, so we left that out.

These were not used to choose the constants, though seed 203 had shown which kind of isomer matters:

| | Before | Now |
|---|---|---|
| The albumin run: right / wrong | 178 / 2 | 176 / 2 |
| The same at 0.5 Da | 176 / 3 | 170 / 3 |
| 6,497 queries with only annotated peaks | 4,424 / 5 | 4,423 / 4 |
| Another seed's edited neighbours and swaps that are confident | 199 and 84 | 64 and 22 |
| Seed 203: wrong among a swab's confident matches, of 10,000 and 30,000 spectra | 2.5% and 3.1% | 0.6% and 0% |
| The true matches that those swabs keep | 83% and 77% | 83% and 77% |
| Seed 301: wrong among those of its swabs | 0.5% and 1.6% | 0.5% and 1.6% |
| Seed 301: confident matches in 200 blanks of 10,000 spectra, of which none is identified | 15 | 15 |
| Seed 302: identified / wrong among 20,000 queries, at `--fdr` 0.01 and 0.002 alike | 3,638 / 12 | 3,606 / 5 |

## Tests

The probes `swab_has_confident_isomers` and `near_isomers_are_identified`, in which 1 of the 30 still passes. The first three tests of `identify/tests/variants.rs` have each kind.

## Cost

About 1% of the right matches of real runs, and 2 to 3.4% at 0.5 Da. Assessing a spectrum took 36 to 49 µs, and now takes up to about twice that, on a busy machine in a debug build.
A label of up to 256 residues now has rivals too, which [made gateways late](U60-long-labels-make-identify-late.md) at first.
