# A full-size lab on one core: the fragment index

This is the kernel of version 0.1. [The compact index](compact-index.md) has replaced it.

## The problem

Routing spares no full-size lab, so each sees 80,000 query spectra a second. At 20 million spectra the plain scan takes 1,500 us
a query or more, which is 120 cores a lab. One core means 12 us.

Pairs of figures are microseconds a query, with no threshold / with a first wave's.

## The designs

Throwaway prototypes came first, on a Xeon and on other synthetic spectra, with 1,885 candidates a query:

| Prototype | us |
|---|---|
| Plain scan | 789 |
| Fragment index, in blocks of 1,024 | 84 / 64 |
| Bit-sliced signatures, then a table bound | 137 / 75 |

Two kernels were then built, and timed on the same data. [sweep.md](sweep.md) has the whole table.

| Kernel | First commit | 1 million, a Xeon | 8 million, a Xeon | 20 million, an EPYC, portable code |
|---|---|---|---|---|
| Plain scan | 980d0bf | 105 | 745 | |
| Sweep: a ceiling from every row | 4e13469 | 9.6 / 3.4 | 43 / 24 | 200 / 137 |
| Fragment index | eff5f19 | 8.4 / 4.1 | **16 / 8.2** | **53 / 35** |

The sweep's cost is linear in the candidates. The index's doubled while the lab grew eightfold. It takes over at a million
spectra (e78404a), and costs memory: 362 bytes a spectrum, where the scan needs 200.

**Not built:**

- **Bit-sliced signatures**, beyond the prototype. A first wave's threshold is 0.23 at 20 million, and a signature of one cache
  line gives unrelated spectra a ceiling near 0.3 ([sweep.md](sweep.md)).
- **One bound for all of a peptide's replicates.** The index does group them, but keeps a ceiling for each.
- **Sorting a frame's queries** to share memory traffic. The lab has some 19,500 blocks, and a frame of 250 queries reads about
  three for each. Queries overlap their waits instead.

## Step by step

The timings of the early steps were not kept, so this lists only what each did. At their end, a busy Xeon gave 17.7 / 12.1 us,
and 23.5 / 15.3 with AVX2. That is one surviving note, and was not repeated.

| Change | Commit |
|---|---|
| A fragment index in each block, with shared peaks in strips, and queries that take turns | eff5f19 |
| Where two query peaks reach one library peak, only the heavier counts; blocks are found by signposts | 0f9c6f5 |
| One flat list of cache lines for a block, since a loop for each cell ends on a branch that cannot be foreseen | ccb653a, 708c39f |
| Peptides ordered by their ends, so that neighbours share y ions; page tables warmed | 0989b52 |
| Scattered lines asked for together, and lines drawn into the first-level cache before they are read | f6f8201 |
| The walk for AVX2 | fd7463b |
| The next turn's walk asks for the rest of its own lines | 3d435ab |

The last step came from profiling the final measurement. `array::map` had 8% of the samples: it had been compiled apart, as SSE,
and was called for each line of postings. It is the trap that the sweep had met with `from_fn`. A plain loop cured it (f3f9cb7).
A hit's peptide is also copied whole now (39912fc), which had been 4%. Four pairs of runs on an EPYC, alternately:

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 33.0 / 21.1 | 27.4 / 16.6 | 26.6 / 16.9 | 26.2 / 16.6 |
| After | 27.5 / 17.0 | 21.7 / 13.5 | 16.5 / 10.4 | 16.8 / 10.4 |
| The scan, in those runs | 2,022, 2,093 | 1,914, 1,795 | 1,834, 1,347 | 1,966, 1,681 |

The scan shows that the machine itself was quicker in the last two runs after. The first two pairs are the fair ones: about a fifth.

## What failed

- **12 us is missed**, at 13.7 with a threshold. No part of the profile but the walk is over an eighth, and the walk's samples lie
  on its loads and its requests to memory.
- **100,000 deposited spectra a second is missed** on this EPYC, at 81,000, though two runs of ten reached it. Two attempts
  were dropped, and neither was committed:

  | Four runs each, alternately | Thousands a second |
  |---|---|
  | As it is | 78, 102, 91, 105 |
  | Each line's end found first, so that the next need not wait for its numbers; larger buffers | 98, 111, 82, 93 |
  | That, with link-time optimisation | 79, 77, 73, 83 |

## Wrong guesses

- **"The parser waits on a chain of lengths."** With the chain broken, parsing's share of the samples rose from 25% to 28%.
- **"`--arrivals` and `--unmerged` show a running lab."** Both called a method named `merge`, which made one segment of
  everything, so neither met the merge policy. They do now (f229f38), and the method is `merge_all`.
- **"A machine to ourselves is quiet."** The same code on the same lab took from 10.4 to 20.5 us. Only runs that alternate
  can be compared.

## Tried by somebody who did not write it

Two running labs, of 0.2.0 and of the new format, held 850,000 generated spectra, the real ones of 19 labs, and 50,000 replicates, ties and spectra with crowded or extreme peaks. The second began as a folder of 0.2.0.
All 82,000 queries gave identical hits: with each value of `SPECTRAMESH_SIMD`, tolerances from 0 to 1 Da, unknown charges, `after`, `as_of`, `where`, recent deposits, a withdrawal and three damaged segments. That build had no guessed thresholds yet.
