# The sweep: a kernel for thin labs, and the fragment index's rival

## The problem

A mesh on one machine has hundreds of labs of 20,000 to 500,000 spectra. A query has 2 to 55 candidates in each, and every
lab finds the caches cold. The plain scan took 11 to 13 us per query at 100,000 spectra. An index has little to skip there:
its 50 look-ups cost more cache lines than the 11 candidates themselves. We aimed at 0.6 us.

All figures are microseconds per query and lab, with no threshold / with a first wave's. Unless another is named, the
machine is a Xeon with AVX-512 that was busy with other work, so differences under 15% mean little.

## The design

Read every candidate, quickly. A spectrum is a row of three cache lines. The query's 50 peaks live in vector registers, and
32 library peaks at a time make a binary search of them, one permutation a step. That gives a ceiling for a row in about
15 ns, with no branch and no table. Only rows whose ceiling reaches the threshold are scored. A frame's queries pass through
a pipeline in which each stage asks for the memory that the next will read.

**Signatures were rejected on paper, and not built.** A first wave's threshold is only 0.09 at this size, and 0.16 at a
million. A signature of one cache line has 512 bits for 50 peaks, so a tenth of a query's peaks match by accident, and
Cauchy-Schwarz turns that tenth into a ceiling of 0.3. Against such thresholds a bound must be nearly the score.

## Step by step

24 labs of 100,000 spectra take turns on a core, with frames of 1,000 queries.

| Change | Commit | us | What the profile had shown |
|---|---|---|---|
| Plain scan | `baseline` | 11 to 13 | |
| The fragment kernel, on labs too small for its index | | 3.6 / 1.65 | |
| Sweep | 4e13469 | 2.6 / 1.03 | |
| Score uncontested pairs in lanes; search four vectors side by side | 328d21a | 2.0 / 0.76 * | Exact scores cost more than all the ceilings. One search is a long chain of dependent steps |
| Cells of 0.016 m/z below 819, not 0.064 | afc8b37 | 1.9 / 0.68 * | 2.7 rows were scored for each 0.9 hits |
| Three vectors for two rows, and a longer read-ahead | abfc6e2 | / 0.62 * | 14 of 64 lanes were empty |
| Hits that borrow their text | 7b44a02 | / 0.51 * | Copying and ranking hits |
| `bench lab` today | c3a80ae | 2.2 / 0.72 | |

\* The quickest twentieth of the frames in a throwaway loop, which filters out the machine's noise. `bench lab` takes the
mean, and also copies each hit's peptide out of the segment. **By that figure the aim of 0.6 us is missed.** With a floor of
0.7, where hits are rare, it gives 0.40.

## Against the fragment index

The index has [its own page](kernel.md). Same data, alternately, three runs each; the median round.
No answer differed from the scan's.

| Spectra | Candidates | Scan | Sweep | Fragment index | Sweep, no AVX-512 | Index, no AVX-512 |
|---|---|---|---|---|---|---|
| 20,000 | 2 | 3.7 | **0.9 / 0.45** | | **1.5 / 1.1** | 2.6 / 2.3 |
| 100,000 | 11 | 13 | **2.2 / 0.72** | | **4.3 / 2.2** | 6.1 / 3.5 |
| 250,000 | 28 | 31 | **4.1 / 1.3** | 5.6 / 2.5 | **7.4 / 3.5** | 9.6 / 5.2 |
| 500,000 | 56 | 57 | **5.9 / 1.9** | 7.3 / 3.4 | **11.8 / 5.4** | 16.1 / 9.3 |
| 1 million | 111 | 105 | 9.6 / **3.4** | **8.4** / 4.1 | 19.4 / **9.1** | **17.4** / 10.2 |
| 2 million | 225 | 200 | 16 / 6.7 † | **12 / 5.8** † | 31 / 15.9 | **20 / 12.3** |
| 8 million | 947 | 745 | 43 / 24 | **16 / 8.2** | | |
| 20 million | 2,273 | | | | 200 / 137 | **53 / 35** |

† The best run; the others met a spike of load and took up to twice as long. The Xeon columns are at c3a80ae. The last two
are from a quiet AMD EPYC, at abfc6e2 or a few commits earlier, before either kernel had AVX2 code. Below 200,000 spectra the
index's kernel had no index to use.

**Both stay.** The sweep's cost is linear in the candidates, so it cannot serve a full-size lab, and the index cannot
repay its look-ups in a thin one. They cross at about a million spectra, which is where a segment now gets its index.
A thin lab also saves the index's memory. To time either outside its range, change `Tuning::fragment_index_rows`.

## A real matcher for AVX2

Inside a mesh of 200 labs of 100,000 spectra, the labs took 17 of 25 busy cores on an EPYC without AVX-512, at 2.25 us a query
and lab. Its matcher was the portable one compiled again: 50 scalar look-ups a row, in a table as large as the first-level cache.

AVX2 can permute only 16 bytes quickly, but that is enough for the same binary search: cells are split into two bytes, and
the 64 slots into 16 quads. Two rows take about 345 instructions, and the query's tables 544 bytes.

These are from a throwaway loop over the same 24 labs, with a threshold of 0.09 for all (1.7 hits, 2.9 exact scores) and the
median frame. Versions ran alternately, three to five times, **on the Xeon with AVX-512 turned off. No EPYC has timed them.**

| Change | Commit | us | What the profile had shown |
|---|---|---|---|
| Before | | 1.26 to 1.38 | |
| Binary search in byte lanes | 8c9527d | 0.97 to 1.01 | |
| Uncontested pairs summed in lanes; the query unpacked by table | 262edeb | 0.90 to 0.94 | Pairing one by one was 18%, and loading 10% |
| Read ahead during loads and scores too | 72f6e0d | 0.84 to 0.89 | The sift waited for room to ask for more lines |

The last step also helps AVX-512 (0.70 to 0.67). The portable path is unchanged at 1.45. `bench lab` with AVX2, before and
after, gave no wrong answer; each figure is the median of three alternating runs:

| Lab | Before | After | Worst run after |
|---|---|---|---|
| 24 of 20,000 | 0.85 / 0.56 | 0.71 / 0.44 | 0.71 / 0.44 |
| 24 of 100,000 | 3.10 / 1.34 | 2.58 / 0.99 | 2.82 / 1.02 |
| 100,000, low resolution, first wave of 2 | 122 / 60 | 98 / 40 | 98 / 40 |
| 2 million (the fragment index), first wave of 2 | 12.1 / 9.3 | 11.1 / 8.5 | 11.6 / 8.8 |

The crossover with the fragment index was not measured again. Four bugs were planted in the new special cases. The property
test caught three, and the fourth (a query peak below 150 m/z) now has a test of its own.

Tried and dropped:

- **Scoring late, to skip replicates.** 0.7 of the 2.9 scores are of rows whose ceiling is below a replicate's score. Giving each
  flight its own matcher and scoring only once the peptide had arrived gained nothing with contenders sorted, and 3% without.
  That is about the noise, and the portable path would be back to eight tables.
- **Huge pages for the key table**, through the allocator: 0.84 either way. Rows are in huge pages already.
- **Aligning the stack**, so that no spilled vector straddles two lines: 1%, within the noise.
- **One search at a time**, which needs fewer registers than three side by side: 6% slower.
- **Scoring without sifting** was not built: a score costs about 50 ns and a ceiling 20, and only a quarter of the rows pass.

## Wrong guesses

- **"Cells of 0.064 m/z are fine, since the tolerance is 0.02."** Below 400 m/z, common fragments of one nominal mass lie 0.036
  apart (CH4 against O), so most ceilings counted pairs that do not exist. Uniform peaks would have hidden this. Narrow cells fit
  16 bits only up to 2,336 m/z, so a row with a heavier peak has no ceiling and is always scored.
- **"Every server has AVX-512."** The first quiet machine that we timed on had none, and took three times as long. The portable
  matcher cleared a 16 KB table for each query, and the sweep kept eight of them. Now one table is cleared by undoing 50 words,
  and the same code is compiled a second time for AVX2: from 1.8 to 1.05 us in the throwaway loop, and 2.9 / 1.2 in
  `bench lab` (c3a80ae, on the Xeon with AVX-512 turned off). Tables of 16 and 64 KB were not clearly better than 32.
  AVX2 has since got a matcher of its own, above.
- **"The compiler will fold these constants."** A closure written in a function with target features is not inlined into
  `array::from_fn`, which lacks them. The lane numbers were computed for every query, and one attempt came out slower than
  the code that it replaced. They are `const` blocks now.
- Prefetching into the first-level cache instead of the second made no difference.

## What is left

Of the time with a threshold, about a third is ceilings, a seventh exact scores, and the rest is spread over finding the window,
loading the query, and fetching each hit's label and peptide. Without a threshold, hits are most of it: the cure for that is a
small first wave, not a kernel.
