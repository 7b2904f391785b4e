# Layers, and filling a lab without a second copy

## The problem

The [compact index](compact-index.md) is small only where a peptide's replicates share a block: 158 bytes a spectrum in a lab
of 20 million, and 220 in one of a million. So nearly all of a lab must be in one sorted structure. Version 0.1 got there by
merging whole files, which needs the index twice, and filled a lab by indexing each deposit and then merging them all.

Neither fits the full-size run. A machine of 33 GB holds 156 million spectra, whose logs alone fill its disk.

All figures are from one virtual EPYC of 8 cores, whose speed changes by a quarter or more within minutes.

## Merging one range at a time

A *layer* is some whole deposits. It is cut into *segments* of 32,000 to 128,000 spectra, each for one range of charge and precursor. A step of a merge
writes the output's next segment, and moves the inputs' start past it. A search clips its window to each layer's live range, so it meets every spectrum once.

| Option | Why not |
|---|---|
| Fixed ranges, each with a small merge tree of its own | A deposit of 1,000 spectra would become hundreds of files |
| Whole files, as before | The index twice: 14 GB for 50 million |
| **Layers whose inputs are clipped** | Chosen. The others were not built |

The cuts come from a sample of every 128th precursor, so they suit any distribution. Spectra of one precursor are never parted, so a million
copies of one spectrum make one large segment, and merging that does need it twice.

There is still no list of live files. A layer's header names its inputs, so a start finds the merge where it was, and goes on. A withdrawal is a merge
with one input, which leaves a deposit out. It is asked for by digest: our first version took numbers, and would have dropped a new deposit if a
directory restored from a backup had given the number out again.

A power cut can still cost a whole rebuild, if it takes a small input that was not yet synced from under a large merge. That costs time only.

## How often

A lab grew from 10 to 20 million by 1,000 deposits, under the old rule of a sixteenth. It ended at 159.0 bytes a spectrum against 157.0 for the same lab built at once.
No merge held more than 1.7% in extra segments, and merging took 543 s, or 54 µs for each new spectrum.

Runs in separate processes were too noisy to tell what small layers cost a query: the same lab took 21 to 26 µs. So one process
searched the same 20 million with and without them, frame by frame in turn, three times over.

| Beside 20 million | Cost with no threshold | With a threshold like that of 16 labs |
|---|---|---|
| 1,000 | 1.03 | 1.03 to 1.04 |
| 160,000 + 20,000 + 1,000 | 1.08 to 1.10 | 1.12 to 1.13 |
| 450,000, in rows or compact | 1.13 | 1.17 to 1.19 |
| 1,050,000 + 160,000 + 20,000 + 1,000: the worst under a sixteenth | 1.26 | 1.35 |
| **420,000 + 68,000 + 11,000 + 1,000: the worst under a fortieth** (a later, quicker kernel) | 1.20 to 1.21 | 1.28 to 1.29 |

The limit was 1.3, so a large layer is now rewritten at a fortieth. We had expected a small layer to cost about its share. It costs far more, since its
spectra have no replicates to share a bound with. The price is more rewriting, which was not timed again: in the rule's own simulation, under 45 writes of each new
spectrum, where there were 25. At 1,000 spectra a minute that is well under 1% of a core. A quicker kernel will bring the ratio above 1.3 again.

## Filling

Each entry is prepared once, written to the log, and packed into about 180 bytes. Each thread sorts 32 MB of those at a time. The sorted runs are then read together, range by range,
and give their memory back as the segments are built. Nothing is merged, and nothing spills to the disk. A rebuild from the log and a refill from a peer end the same way.

An index in memory alone cannot be built by the launcher, so such a lab fills itself in its own process, on all cores. The system's scheduler then evens out labs of any sizes.

| | Processor time, µs a spectrum | Peak |
|---|---|---|
| One lab of 50 million, three runs | 9.2 to 11.8 | 10.05 GB at first, and then 9.6 |
| Eight labs of 6 to 43 million at once, 156 million in all, before the generator was tuned | 14.6, and 292 s in all | 27 GB of the machine; the labs end at 24 |
| The same since, two runs | 13.0 to 13.2, and 262 to 266 s | The same |

A lab of 2 million filled in 3.5 to 3.7 s, and in 9.3 to 9.4 s under version 0.1, alternating three times. Deposits from files became a tenth slower in those
runs, at 105,000 to 107,000 a second against 114,000 to 120,000, presumably because each spectrum is now packed and copied once more.

The first peak was above the 10 GB allowed because 275 runs all waited to free their first huge page at the same moment. They now free 256 KB at a time.

**The generator was over four fifths of the first stage.** Removing branches gained little: we guessed at mispredictions, and the profile showed plain instruction count.
Vectors did help: normal numbers 8 at a time, and the strongest ions found by counting, without partitioning. An entry takes 6.0 to 6.7 µs where it took 10.2 to 10.5, alternating three times,
and 4 million entries came out the same to the last bit. The compiler recognised our 64-bit multiplication in halves and made it scalar again, so one shift is hidden from it.

## Huge pages

The first full-size lab had none at all. Our allocator, told not to use them, turns them off for the whole process. The index now turns them on again.
With eight labs, 80% of the memory was then in huge pages, because the logs' page cache had left the rest in pieces. Dropping each log file from the cache made that 93%.

## Thin labs

A row's label got a [checksum](index-damage.md). As a CRC it made labs of 100,000 slower by 10 to 18% without a threshold, and a few multiplications do the same work.
Against version 0.1, alternating, with 24 labs on one core:

| µs a query | No threshold | Version 0.1 | With one | Version 0.1 |
|---|---|---|---|---|
| 100,000 spectra, three runs | 1.41 to 1.45 | 1.39 to 1.47 | 0.60 to 0.62 | 0.64 to 0.66 |
| 20,000, two runs | 0.41, 0.43 | 0.39 | 0.28, 0.31 | 0.28, 0.27 |

So a lab of 20,000 is still up to 0.04 µs slower, which misses "no slower". We suspect the step from a window to its segment, and have not shown it.
`bench lab` also shows thin labs 5 to 8 bytes larger. That is mostly the table of keys, of about 6 bytes, which version 0.1 built at the first search, after the benchmark had measured it.
The segments themselves have the same size to within 0.3 bytes.

## Deposits and merges at 50 million

One run at c0b879d, with the final rule for merging: `bench lab --spectra 50000000 --deposit-size 100000 --grown-by 20`. The last 2 million spectra
came as 20 deposits, and 1.2 million of them were merged into the large layer, which rewrote all of it. The process peaked at 9.4 GB, filling included.
Merges took 105 s in all and at most 0.5% of extra room, and none of 4,000 checked answers was wrong.
