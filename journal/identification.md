# From a similarity to an identification

**The problem.** A real run ended in "71 have hits", 18 of them with a score below 0.2, and nothing said which to believe. The usual
answer is a decoy library, which would double every lab's memory.

## The method

An earlier study compared these at a nominal 1%. Each cell has the spectra accepted, and the true share of them that is wrong.

| Decoys and ranking | Real | Generated, 2 million |
|---|---|---|
| The query's precursor moved by 11 Da; cosine | 1,234; 5.3% | 3,758; 4.0% |
| Shuffled entries stored at the labs; cosine | 1,096; 2.3% | 3,425; 1.9% |
| No decoys: the tail of ranks 2 to 10 | none | 1,697; 1.5% |
| The query's upper half moved by 14 Da; cosine | 777; 1.3% | 3,426; 2.0% |
| The same decoys; a linear model of 14 features | 904; 0.8% | 3,996; 2.0% |
| **The same decoys; ions, a margin and a floor** | 1,038; 0.9% | 3,614; 0.5% |

We built [the last](../docs/reference/identification.md), and changed no constant. The only real spectra that we have are those that
the study used, so any gain from tuning on them would have been a guess. The command gave the study's counts exactly: 205 right and 1
wrong on the 19 real labs. On new seeds we checked what the two empirical constants buy:

| Wrong targets per decoy; least margin | 2 million: accepted; wrong | 40 billion, modelled |
|---|---|---|
| 1; none | 4,042; 2.3% | 6,324; 2.1% |
| 2; none, or 0.2 | 3,937; 1.45% | 6,009; 1.0% |
| 3; none | 3,853; 0.96% | 5,890; 0.75% |
| **2; 0.3** | 3,660; 0.52% | 5,777; 0.55% |
| 2; 0.4 | 3,324; 0.32% | 5,019; 0.03% |

Three per decoy would identify 5% more, with no slack under 1%, and with nothing to say about a single spectrum. The floor does both jobs.

## One place for the arithmetic

The Python package has no binary, and the page has no Rust. Copies in three languages would drift, and WebAssembly would
add a toolchain to every build. So gateways serve the crate. `/v1/identify` adds the decoys and hands the batch to the
ordinary search endpoint, as JSON. That parses it twice, but the code of an ordinary search is untouched, and admission,
budgets and deadlines apply as they are. `/v1/q-values` is separate because a run spans batches and gateways, which keep
nothing. The command links the crate, and so can join partial answers before it judges them. A test requires the same
q-values from all three.

Margins are rounded to six decimals, so that no client's JSON can reorder them. Options that hide a rival are refused: with `k` of 1,
every margin would be the whole evidence.

## Measuring at 40 billion

We meant to use a mass slice, which keeps a few narrow ranges of precursors at full density. It cannot work: a decoy lies 14 Da away,
outside the slice, where it would find nothing and flatter the q-values. But the generator has only 302 million different precursors, which
fit in 2.4 GB, and [a model](../docs/evaluation/error-rates.md) makes spectra for just the plausible ones. We expected the error to rise with density.
It did not, and the q-value became more accurate. Of the wrong identifications, those with the right residues in another order fell from 74% to 27%.

## What went wrong

- Our first end-to-end test allowed 2 wrong identifications and got 4 of 51, and then 6 of 189 with a larger library. All were two residues
  in the other order, and most were repeats of one or two popular peptides. So in a small run of few peptides the error can be several percent,
  although no decoy wins. The test now allows 5%, and requires every mistake to be of that kind.
- `unproven_order` marks 94% of the wrong identifications, but 67% of all, often for the first two residues. It is a caution, and useless as a filter.
  Looking for ions that *contradict* the order might be one. We did not try it.
- mokapot 0.10 does not run with pandas 3, so the tests give it an environment of its own. In one run it accepted 233 spectra of the real set, where we
  accept 212. It counts one wrong target for each decoy, so expect the error of the table's first row from it.

## A peptide of another mass

With `--precursor-da 100`, an oxidised peptide was called confident as its unmodified form, at an error of 4,223 ppm. The two share half of
their ions, and no decoy models that. Since 98b5c72 such a match has the verdict `mass_mismatch`. It counts neither as a target nor as a
decoy, and is left out of the PIN, where its good features would get it accepted.

The width of the search says nothing about the instrument's error, so the limit comes from the fragment tolerance. It is that tolerance or
100 ppm, whichever is more, and 4 Da of neutral mass for an ion trap, which may report any place in the isotope envelope. We chose these
by argument. A deamidation is caught up to 9 kDa, but not in an ion trap.

## Resuming

Searching again spends a researcher's budget at guarded labs, so finished batches go to one file of JSON lines in the output folder. It is
not synced, since it can be recomputed, and a torn line is dropped. A run of 20,048 spectra that was interrupted, then killed, and then
finished gave the same `psms.tsv` as an undisturbed one. Partial batches are kept unless `--require-complete` is given, because in a large
mesh some lab is always stalled, and nothing would ever count as done.
