# The scan of rows, in stages

## The problem

Thin labs set the highest rate of a mesh on one machine, and [the scan](sweep.md) was two thirds of the time of a lab of 100,000.

**The scan now takes about four fifths of its time. In a mesh we could not tell that from the noise.**

## The roofline

A query meets 11 rows in a lab of 100,000, and 2 in one of 20,000. The floors are estimates, for a Zen 5.

| For a query, with a high threshold | 100,000 | 20,000 |
|---|---|---|
| Cache lines | 38 | 12 |
| ... at about 5 ns each | 190 ns | 60 ns |
| Instructions: 45 a row, 150 to load the query, 100 for each layer, 150 a score | 1,000 | 450 |
| ... at two a cycle | 150 ns | 70 ns |
| Before, with cold caches and with warm ones | 560, 430 ns | 430, 210 ns |

So the scan was well above both floors, even with everything in the cache. Its samples lay on chains of dependent vector steps, and on the first prefetch of each row, key or label.
We take the second for walks of the page tables, which are dear in a virtual machine. There were no performance counters to confirm it.

## What we tried

Old and new took turns in one process, on 16 labs of 100,000 with frames of 1,000, and on 64 of 20,000 with frames of 150. Each lab had a second, small layer, and all hits were compared.
The figures are shares of the old time, with no threshold / a middling one / one of about 0.17. Each row includes those above it, and is one run. The machine was busy, so 0.03 means nothing.

| Change | 100,000 | 20,000 |
|---|---|---|
| Bound 64 rows of many queries, and read no bound until all are written. Join a query's layers, and rank by sorting numbers | 0.94 / 0.91 / 0.89 | 0.88 / 0.86 / 0.84 |
| Ask for the first and last line of every span in one loop, and for all labels in another | 0.92 / 0.87 / 0.81 | 0.83 / 0.87 / 0.77 |
| Find a key by four steps of a binary search. Comparing 16 at once had become a count of bits in software | 0.89 / 0.83 / 0.78 | 0.81 / 0.78 / 0.75 |
| No ceilings for a few rows without a threshold (dropped), and fewer rankings of many candidates | 0.90 / 0.83 / 0.79 | 0.79 / 0.81 / 0.79 |
| The same with AVX2 | 0.90 / 0.90 / 0.87 | 0.82 / 0.88 / 0.87 |

Skipping the ceilings gained nothing with AVX-512, and up to a tenth with AVX2 and no threshold, so those two figures are now a little worse.
It was one more special case, and gave an empty row a ceiling above 0, which a test forbids. Its code is in the commit "Spare the scan work that prunes nothing".

| Other searches, with no threshold / with one | Share |
|---|---|
| Fragments within 0.5 Da | 0.90 / 0.88 |
| Low resolution | 0.89 / 0.84 |
| No vector instructions | 0.93 / 0.94 |
| Frames of one query | 0.98 / 1.05 |
| A lab of 500,000 | **1.07** / 0.91 |

## In a mesh

`bench mesh` ran on five cores for 16 s, by turns, with two seeds. These are the cores that all labs took.

| | Before | After the first three changes |
|---|---|---|
| 200 labs of 20,000, 300 batches a second of mean 10 | 1.46, 1.62 | 1.50, 1.50 |
| 64 labs of 100,000, 80 of mean 100 | 0.92, 1.05 | 0.95, 0.97 |

A query costs a lab about 2 µs there. At 20,000 the scan is only a quarter of that. The system takes 23%, the allocator 8%, and the rest is hundreds of functions that each miss the cache a few times for each frame.
At 100,000 the scan is about half, and two fifths of that is scoring and ranking hits. So fewer frames and higher thresholds are worth more now than a better scan.

## Not built

- **Ceilings from two lines of a row's three,** with weights of four bits. It saves a quarter of the lines, but the scan is nearly as slow from a warm cache, and the looser ceilings would pass more rows.
- **One layer in a thin lab.** It saves up to 100 ns a query. But a rewrite for each deposit takes back much of that, and 2,000 labs on one machine would write 160 MB a second.
