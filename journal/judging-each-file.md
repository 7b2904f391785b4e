# Judging each file by itself

## The problem

A match was confident at a margin of 0.3, whatever the size of its file. About one spectrum in 3,000 whose peptide no lab holds passes that by chance.
So a quarter of a large swab's confident matches were wrong, and a blank's were all identified as soon as a rich run stood in the same command ([I1](bugs/I1-blank-is-identified-beside-a-rich-run.md)).

## The options

An independent tester of scientific use tried three rules, with constants that were chosen on seed 8. These are the figures for seed 9, with 25 true among 30,000 foreign spectra.

| Rule | True matches kept | Wrong among the confident | Right matches of 11 small real runs |
|---|---|---|---|
| The fixed margin | 100% | 29% | 226 |
| Also a q-value of at most 0.05 | 88% | 8.3% | 211, and none for a spectrum alone |
| A margin of 0.5 unless identified | 80% | 0% | 196 |
| The tail of the file's decoys | 75% | 0% | 226 |

A q-value counts only the decoys above a match, and those are 0 to 3. The second rule does nothing for a blank in a pool, which is identified. We took
[the third](../docs/reference/identification.md). It extends the tail from the 21st best decoy, and costs no search.

## Checking its scale

The rule assumes that chance matches thin out by a factor of e for each 0.06 of margin. We checked that with new seeds. The libraries were those of seed 31 (2.1 million spectra) and seed 32 (9 million).
The 90,000 foreign spectra were of seeds 21 and 22. They were searched once through a mesh, and a script applied the formula to 200 draws for each row.
"True" matches are those that were right and confident before. A cell has the share of those that is kept, and the share of the confident that is wrong.

| Library | True / foreign | Fixed margin | 0.04 | 0.05 | **0.06** | 0.07 |
|---|---|---|---|---|---|---|
| 2.1 million | 25 / 1,000 | 100%; 1.6% | 100%; 1.6% | 98%; 0.8% | **94%; 0.4%** | 89%; 0.1% |
| | 25 / 10,000 | 100%; 11% | 95%; 3.2% | 90%; 0.7% | **85%; 0.3%** | 78%; 0% |
| | 25 / 30,000 | 100%; 28% | 89%; 2.7% | 84%; 1.3% | **76%; 0.1%** | 68%; 0% |
| | 200 / 30,000 | 100%; 4.5% | 97%; 2.1% | 95%; 1.4% | **93%; 0.6%** | 90%; 0.4% |
| 9 million | 25 / 1,000 | 100%; 1.6% | 100%; 1.6% | 96%; 0.7% | **91%; 0.4%** | 86%; 0.3% |
| | 25 / 10,000 | 100%; 13% | 91%; 3.3% | 86%; 1.7% | **81%; 0.3%** | 73%; 0% |
| | 25 / 30,000 | 100%; 31% | 85%; 5.1% | 79%; 0.6% | **72%; 0%** | 64%; 0% |
| | 200 / 30,000 | 100%; 5.2% | 94%; 1.6% | 91%; 1.2% | **89%; 1.0%** | 86%; 0.7% |

We wanted at most 2% wrong and at least 70% kept. Both 0.05 and 0.06 give that, and we kept the one that is wrong less often. No blank of 1,000 to 30,000 spectra had a confident match with it.
The share that is kept falls as the library grows, so a still denser one may keep under 70%.

## Where it falls short

The example `error_rates --small-runs` draws the other spectra from the library's own world. There seed 203 has 2.5% wrong among 10,000 spectra and 3.1% among 30,000, while seeds 201 and 202 have none. All three keep 75% or more.
That is about two of its 100,000 spectra, which the draws repeat, with margins far beyond the decoys' tail. They are [near-isomers](bugs/K17-isomers-that-ions-tell-apart-are-confident.md), which decoys do not model.

A file with few matches can still owe its `identified` to the pool. To demand 1% of each file by itself would leave nothing identified in any of the 11 real runs, since none has 100 matches.
So such a file gets a warning with its own estimate.
