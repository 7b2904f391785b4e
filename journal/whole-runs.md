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

## Keeping the pipe full

All of the above is about 0.1 and 0.2. There, 20,000 spectra took 11.7 to 11.8 s at 537d191. In 0.2.0 a run of 48,417 took 26 s with 3 s of CPU, since four batches waited for their round trips.
A thin uplink failed altogether ([F960](bugs/F960-run-fails-on-a-home-uplink.md)). A higher fixed number was no cure: the first table shows it costing labs. So the window now adapts, and a lost lab is asked again by default.
All decisions are in `client/run/`, which has no sockets and no clock, so [Python](python-on-rust.md) and a browser can use them too. `client/tests/run.rs` runs them against a modelled line in a second.

### What is sent

A prepared peak is a position and a weight. The client sends `position / 1000` and `weight²`, which prepare to the same. The exception is a peak that rounding would take to within 1.5 of the precursor, and it keeps its digits.
A decoy is made from the raw spectrum first, because its shift moves peaks across the limits. With gzip, the probe's 12 MB became under 1 MB. Trimming and gzip were not measured apart.
A binary body would be smaller still, but a second format to keep. A gateway reads the length in gzip's trailer, and claims that memory or refuses before it inflates a byte.
A request without the headers takes the old path, and `bench mesh` sends none. We did not time the main job again.

### The window

| Rule | Verdict |
|---|---|
| Double until something is lost, as TCP does | Not built. A loss here is a missed deadline, for other researchers too |
| Judge each round by its median wait | Not built. A step takes two round trips, and a whole run has about seven |
| Grow by the share of an allowed queue that is free, as LEDBAT does | Not built. On paper its gain is over 3 at our waits, so it swings |
| **Hold the rate times (the idle wait + 300 ms) in flight, as FAST TCP does** | Its gain is 1, and it grows by about 1.6 a round |

It starts at 8, spaced by 25 ms so that the first wait is not that of eight uploads together. Refusals, late answers and busy labs halve it, once a round. At a window of 1, a want of time halves the batch.
A busy lab counts only if it is one in 20 of those asked. Otherwise the stalls of a large mesh would halve the window all the time. It does count when it is asked alone and fails again.

| The model, with batches of 180 queries | Seconds | The least possible | Requests |
|---|---|---|---|
| 240 batches, idle | 3.4 | 1.8, with 64 in flight from the start | 240 |
| 200 over a line of 4,000 a second | 9.6 | 9.0 | 200 |
| 100 over 800 a second | 32 | 23 | 131 |
| 40 over 150 a second | 123 | 48 | 159 |
| 100, with room for three | 20 | 15 | 112 |
| 30, and a lab sheds two in three whatever the load | 34 | | 88 |

The last row is the price of being complete by default: 0.2.0 would end in 4 s, mostly partial. A lab that never serves costs a run 15 to 20 s, once.

A batch that is split keeps each spectrum with its decoy, and each part has its own coverage. So `identify`'s checkpoint now holds ranges of spectra, and a later range replaces those that it overlaps.

### On real processes

[The results](../docs/evaluation/results.md#whole-runs) are for seed 31. Seed 1, before the changes below, gave 4.1 s against 26.1 s for `search`, and 8.3 and 8.7 s against 53.2 s for `identify`.
`search` is now near the model's 3.4 s of round trips. `identify` uses a second of CPU each second, on four cores that the mesh uses too. Its profile is flat: the largest item, counting the ions of 20 hits, has 8%.

## Every command on ten times the input

Each ran once on four cores of a busy machine, against 8 labs of 200,000 on `global`. The real spectra are not those of the results.

| Command | Small | Tenfold | Tenfold, after the change |
|---|---|---|---|
| `inspect`, 20,000 spectra in mzML | 0.4 s, 13 MB | 2.9 s, 13 MB | |
| `search` to TSV | 2.5 s, 54 MB | 10.0 s, 94 MB | |
| `search` to mzTab | 2.6 s, 54 MB | 10.6 s, 108 MB | |
| `identify --fasta` | 4.2 s, 97 MB | 26 to 30 s, 213 to 233 MB, in three runs | 25 s, 145 MB |
| Python's `search` and `to_pandas` | 4.4 s, 433 MB | 21 s, 2.6 GB | 27 s, 1.8 GB, with ten more columns |
| `lookup --fasta`, 40 proteins | 1.1 s | 8.5 s | 2.8 s |
| `follow --once`, 300 spectra | 1.2 s | 11.7 s | |
| `deposit`, 100,000 spectra | 1.0 s | 7.3 to 10 s | 6.4 to 7.9 s |

- **`identify`** keeps each spectrum as packed bytes, and unpacks it for each table. Its memory grows by 290 bytes a spectrum, where it grew by about 700. It reads only the coverage of its checkpoint
  for its last checks, and writes its files side by side. All seven files are the same to the byte. Flat memory would need every table to read from the disk, and was not built. A small run takes more than in 0.2.0, for its 128 open batches.
- **Look-ups** go four at a time. **`follow`** still sends one batch at a time, because their order decides which get the budget.
- **A large deposit** is parsed on a second thread, and indexed on up to half of the cores. Side by side, a million spectra took 8.4 and 9.1 s before, and 6.4 s twice after. The two changes were not measured apart.
  The profile had promised 5 s: the index had about 45%, parsing 22% and the log 15%. A deposit of 5 million was not timed, for want of disk.

## Tried by somebody who did not write it

1,203 real spectra in two files, with faulty and chargeless entries among them, went through a proxy. Four tables were the same to the byte as a plain run's: after 413s, after a resume with other batch sizes,
after a split between a batch's two answers, and after a withdrawal before the resume. So they were for 100 spectra when a covered or a missing lab was revoked between the two answers.
A context that was corrected between them left the batch as of its first answer. A run that a budget had cut short finished within 88 spare spectra of budget.
A deposit of 12 MB with a fault in its last entry but one saved nothing, or all the rest with `--skip-invalid`. One message is poor: a proxy that answers 413 to a single spectrum is said to be a wrong address.

## A deposit of 5 million

The file has 3.9 GB of generated spectra as MGF. Each figure is one run of `scripts/time_deposits.py`, on four cores of Zen 5 whose neighbours were busy.

| | Seconds | The lab's CPU |
|---|---|---|
| 0.2.0 | 47.7 | 46 |
| With a second thread for parsing, and two for the index | 30.5, and 34.2 beside the next row | 49, 55 |
| With the upload read and written in pieces of 2 MB | 31.2 | 52 |

A profile of the 30.5 s has three stages, one after the other. The upload takes 7 s, and waking threads leads its profile. Parsing takes 13.5 s, beside an equally busy thread that writes the log and sorts. Two threads then build segments for 9.5 s.
Two threads are busy in all but the last second, so the syncs cost under a second.

**The floor on four cores is 13 s,** which is that CPU time spread evenly. We are at 2.4 times that. The larger pieces gained 3 s in their one pair, and 0.5 of 2.7 s at a tenth of the size. That is no more than two runs of one binary differ.
We also let a machine of 16 cores build eight segments at once in place of four, and did not time that.

| Not built | It could gain | Why not |
|---|---|---|
| Sorting on a third thread | Nothing alone | Parsing is as slow |
| That, and parsing on several threads | 6 s | An MGF can be split only by reading it: default charges, line numbers and indexes run through it |
| Parsing during the upload | 7 s | The file's digest decides whether it is new, and is in every checksum of the log |
| Segments on all cores | 4.7 s | Half of them are left to searches |

## The remaining commands at tenfold

Each ran once, on cores with five times too much work, so the client's CPU says more than the seconds. The mesh had 4 labs of 30 deposits, and then 40 of 300.

| Command | Small | Tenfold |
|---|---|---|
| `admin log`, `admin groups`, `lookup`, `lab deposits`, `lab log`, `lab context`, `policy show` | Under 0.1 s | Under 0.3 s |
| `status` | 3.1 s, just after the start | 0.1 s |
| `withdraw`, 3 deposits | 0.2 s | 0.6 s |
| `deposit`, 20 files | 1.2 s | 7.2 s |
| `lab watch`, 20 files | 3.6 s | 30 s |
| `deposit --identifications`, 20,000 rows | 0.7 s of CPU, 65 MB | 7.2 s, 465 MB |
| `follow --fasta --once`, 40 proteins | 0.2 s | 1.0 s |
| Python's `lookup_proteins`, the same | 0.5 s | 1.0 s |
| `identify --variants`, 2,000 spectra and 2,000 proteins | 1.1 s of CPU, 98 MB | 15 s, 599 MB |
| Python's `variants`, the same | 2.1 s of CPU, 95 MB | 19 s, 713 MB |

Only the search for variants grows more than tenfold, and both of its inputs grew. We changed none of these. The administrator's commands that change the mesh were not timed.
