# F800: a batch of long peptides was refused when one lab was slow

## How it showed

The check of [variants](F731-variant-passes-for-the-held-peptide.md) caused it, and no release had it. 100 made-up spectra of 50 residues went to `/v1/identify` with a deadline of 300 ms, while one of two labs was paused.
0.2.0 gave a partial answer. The new code gave 503, and over 100 ms after the deadline. The page and Python's `identify` use that request.

## Cause

A gateway stops waiting for labs at most 50 ms earlier than for a search, and then weighs the hits. Every pair of residues that could move a methylene was weighed against every ion, so the work grew with the cube of the length.

## Fix

Variants that move the same mass shift each ion alike. So each ion votes once for them all, and a variant's lead is a difference of two running sums. Whether an ion has its own peak is looked up once.

| Milliseconds, on a busy machine | 50 residues, no lab paused | 50 residues, one paused | 25 residues, one paused |
|---|---|---|---|
| 0.2.0 (another build profile) | 30–37 | 253 | 253–254 |
| Before | 154–210 | 503 after 410–442 | 278–282 |
| Running sums alone | 54–63 | 503 after 294–300 | 269–272 |
| And each ion's own peak once | 30–43 | 269–285 | 259–262 |

The slack at 50 residues and 300 ms is still thin. `psms.tsv` is the same byte for byte on five searches of real spectra, two of them at 0.5 Da.

## Tests

`the_variants_of_a_long_peptide_take_little_longer_than_those_of_a_short_one` compares the least of 200 times, so load does not decide it. Five times the length now takes about five times as long, and the limit is fifteen.
