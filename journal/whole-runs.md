# Whole runs, and complete answers

Figures are for 20,000 query spectra (100 batches) against 200 labs of 20,000 spectra on the
`global` WAN, all on one 32-core machine that other work kept at a load of 25 to 140. They show
large differences only.

## How many batches in flight

At d056273, three alternating rounds:

| `--parallel` | Seconds | Complete runs |
|---|---|---|
| 1 | 35.3, 35.4, 36.6 | 3 |
| **4** | **11.4, 11.1, 10.0** | **3** |
| 8 | 7.7, 7.0, 5.3 | 2 |
| 16 | 7.8, 13.3, 3.7 | 1 |

The time goes to round trips: the client itself uses 0.8 s of CPU. More batches are faster on an
idle mesh, but on a busy one they made labs miss the deadline. The default is 4.

## `--require-complete`

With 1% of labs stalled at all times, "ask again until the answer is complete" never ends: with two
labs paused in turn, each for 30 s, 0 of 100 batches were complete. It also matters: 1,847 of the
20,000 spectra had another top 10 for want of those two labs.

The top k of a union lies within the top k of its parts, also for distinct peptides. So the client
merges its answers, and is done when each lab was covered by one of them. Two things spoil that, and
each has a test. If a lab retired a deposit or left in between, the earlier list may hold hits that
no longer count, and a list cut to k cannot be mended, so it is discarded. And `partial` did not say
whether the list of members was fresh, which is why answers gained `coverage.stale_members`.

The merging was right at once; the scheduling took three tries. Under the same stalls:

| Design | Time | Commit |
|---|---|---|
| A waiting batch keeps its place among the four | 33 s for only 800 spectra, since each four batches sit out a stall of their own | 829a752 |
| It gives its place up, and asks again with back-off | 99 s | 2bbc524 |
| **It asks again only once some answer shows a missing lab back; one batch a second scouts** | **40.4, 40.1, 41.0 s** | 6189dd5 |

The second was expected to take 40 s too. Its futile retries queued for the same four places as new
batches, which then started late and met later stalls. The third takes one stall plus one pass. In
all these runs, the merged results equalled those of an undisturbed mesh, hit for hit.

## Coverage in a TSV file

Comment lines are the usual place, but they trip spreadsheets and a plain `read_csv`, and
`comment="#"` cuts titles that hold a `#`. The whole coverage in every row would take 26 KB a row at
2,000 labs. So every row names the labs that it missed, and the first row of each batch has all of it.

## Three readers

The web page reads files in the browser, so that a run of gigabytes is not uploaded for the sake of
its first spectra, and the gateway parses no files. The Python package leans on pyteomics for mzML.
That makes three readers, so the tests hold them against each other on every real query file. This
found that pyteomics narrows numpress m/z values to the array's declared 32 bits
(231.3888397217 for 231.3888396973), which the score forbids. The package now keeps the doubles.

## The times in the guide

[The guide's run of 20,000 spectra](../docs/guide/searching.md#how-long-a-run-takes) took 11.8, 11.7 and 11.7 s at
537d191. Its time with `--require-complete` is from 6189dd5.
