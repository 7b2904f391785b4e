# What a lab spends outside its kernel

## The problem

A profile of eight labs of 1.5 million showed 0.6 µs a query outside the kernel, against a floor of 0.15. One run took 6.6 µs a query with deposits and 4.1 without, and nobody knew why.
The large runs had only 76 to 91% of their memory in huge pages.

Unless a figure says otherwise, it is from a busy virtual Xeon (Emerald Rapids) with AVX2. Labs ran as real processes behind one leaf, with batches of 200 and a floor of 0.3.

## Deposits

We followed one lab of 1.5 million under 0.4.0, at 40,000 queries a second, and split its CPU by thread every five seconds.

| Seconds | 0 to 65 | 65 to 70 | 70 to 75 | 75 to 145 |
|---|---|---|---|---|
| µs a query, all threads | 2.6 to 2.9 | **21.7** | **11.3** | 2.6 to 2.8 |
| ... the searching threads | 2.6 to 2.8 | 2.8 | 2.8 | 2.6 to 2.8 |

**It was a rewrite of the whole lab, for 2,000 new spectra.** The rule was a thousandth of the lab, and only the [budget of time](recent-layers.md) held it back. A lab starts with no debt, and the rewrite then took a whole core for 5.3 s.
A short run that met it saw its whole cost. In the long run every lab with sheets spent the budget's full 2.5% of a core, however little that saved.

This is what the recent rows cost a search, by turns on one index:

| Recent spectra | 1,000 | 14,000 | 50,000 | 200,000 |
|---|---|---|---|---|
| A lab of 20 million, at 7.8 µs | 1.014 | 1.038 | 1.057 | 1.130 |
| A lab of 1.5 million, at 2.4 µs | 1.049 | 1.097 | 1.169 | |

So a thousand more rows cost a query 5 to 13 ns, and a rewrite costs 3.5 µs a spectrum. With 80,000 queries a second and 1,000 spectra a minute, the sum is least if the rewrite comes at 11 to 17 times the root of the lab's size. We took 12.
That is 15,000 spectra for a lab of 1.5 million, whose merging falls from 2.5% of a core to 0.6%, by arithmetic. For 20 million it is 54,000, about where the budget had put it.

**Such a rewrite now also rests,** so that it takes an eighth of a core. With a deposit of 16,000 the same lab's other threads took 0.03 to 0.14 cores in every five seconds, where they had taken 0.72. The rewrite lasts eight times as long, and new deposits form one more layer meanwhile.
We estimate that this adds 0.4% to the mean search. A merge that the layers need, as after a large deposit, does not rest, and nor does an erasure.

| Other options | Why not |
|---|---|
| Count the time that searches really spend in the rows, and rewrite when it equals the cost | An idle lab would never rewrite. It would meet a sudden load at its slowest, and rewrite just then |
| Spread the rewrite over its whole budget | The lab would always be halfway, with twice the rows for a query on average |

The suspects that we had begun with were wrong. The small layer costs 5% at most while it has 1,000 spectra, and no scrub runs in the first hour.

## Parsing once

| ns a query, from one profile of 12 s each | Decoding | Sorting | The rest of the job | Linux | Allocator | Copies | Clock | AES | All |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 106 | 29 | 108 | 61 | 34 | 29 | 23 | 21 | 412 |
| Parsed once | 12 | 15 | 143 | 69 | 37 | 26 | 32 | 20 | 354 |

The second was built without link-time optimisation, and some of its decoding shows under the job. A job now holds its parsed queries in the order of their search (`search_job/queries.rs`). Three labs on one core took 0.98 of their time, in each of four pairs of runs.
The kernel also asks a quarter as often whether to go on, which reads the clock.

**The floor of 0.15 is missed.** What is left is a twenty-fifth of a full lab's time, and no symbol has over 26 ns.

- **Buffers are not reused.** A lab has 230 page faults a second, which is 3 ns a query, so the allocator reuses them already.
- **A copy of the queries in sorted order** would let the kernel read them from end to end. It took 1.002 of the time.

## Huge pages

The index does get them. On a Zen 3, a lab of 20 million in small pages took 1.27 times as long alone, and 1.05 times with all 32 cores searching.

Two things leave a part in small pages. Each segment's tail is a megabyte on average, which is 4% of a lab of 20 million and 14% of one of 1.5 million. Rounding it up would cost as much memory for about 1% of the time, so it stays.
And a build needs twice the memory for a while, so a full machine has no huge pages left just when the segments are made. A lab now offers its sheets to `MADV_COLLAPSE` five seconds later, and again until that succeeds.
A test shows that this gathers small pages. We did not measure it on a full machine, where 91% in place of 76% had once been worth 5%.
