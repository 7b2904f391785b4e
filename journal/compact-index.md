# A full-size lab in 158 bytes a spectrum: the compact index

[Sheets](sheets.md) have replaced this index. They keep its groups, columns and labels.

## The problem

Version 0.1 kept every peak twice: in a row of 192 bytes, which gave exact scores, and in a [fragment index](kernel.md), which
gave bounds. That is 362 bytes a spectrum, so 40 billion need 14 TB. The machines that we could use had 8, which allows about
170 bytes. A query must not get slower for it.

Pairs of times are microseconds a query in a lab of 20 million, with the threshold of 16 labs / with none.

## The designs

A study counted the work that each idea would leave, on 1,000 generated queries with the threshold of 128 labs. A query has 2,204
candidates and 7,199 matching pairs of peaks, and 82 spectra truly pass.

| Idea | Pairs read | Spectra left |
|---|---|---|
| MaxScore, which skips light query peaks worth half the threshold | 5,051 | 106 |
| Only a spectrum's 30 strongest peaks, and a norm for the rest | 5,139 | 1,571 |
| One bound for a whole peptide | 1,224 | 802 |
| One bound for 16 replicates, in order of precursor | 1,953 | 171 |
| **One bound for 16 like replicates** | **1,707** | **125** |

The last also shrinks the index, since a peak that 16 replicates share needs its position only once. So the rows went, and exact
scores come from the postings. A throwaway prototype of that took 154 bytes, and ran at 0.94 / 0.77 of version 0.1's speed on a Xeon.
It had only AVX-512, one job, and no checks on what it read. Blocks of 128 and 64 groups were slower and larger than blocks of 256.

Version 0.1's index is in the history: d938dfc has both formats, and 4f9f1fd removed the old one.

**Not built:**

- **Dense tables for the 32 commonest positions.** In the prototype they gained 5 to 7%, for 4 bytes a spectrum. They need a second
  kind of posting in every step, and a list of positions for each segment.
- **A group's columns side by side**, and not in the order of the postings. By our estimate a query would read 170 more lines, since
  a group that passes needs a sixth of its columns.
- **Columns with a byte for every lane.** They would need no mask, but half of the bytes would be zeros: about 178 a spectrum.

## Step by step

All on one virtual EPYC, in one process with version 0.1's kernel, the two taking turns. The machine's speed changed twofold within
minutes, so the table gives the speed relative to that kernel. It is higher when the host is busy.

| Change | Commit | Speed | Groups opened | Lines asked for |
|---|---|---|---|---|
| The first exact kernel: each group's pairs are sorted together, one pair at a time | a4c1c0e | 0.51 / 0.41 | 33 / 103 | 933 / 1,485 |
| Singles bounded lane by lane; pairs kept in vectors and never sorted | cf08eb6 | 0.80 with a threshold | 22 / 78 | 807 / 1,240 |
| Another prefetch hint, and requests spread evenly | f5680c1 | 0.85 to 0.96 with a threshold | | 835 / 1,268 |
| Lines asked for a second time, just before they are read | 1f3fe52 | 0.88 / 0.78 to 1.10 / 0.98 | | |
| Blocks located in step; a lane's maximum in vectors | 4276df4 | 0.98 / 0.86 to 1.16 / 1.05 | | |
| Only the heavier of two query peaks counts | bbae14f | 1.06 / 0.93 on a quiet host | 21 / 73 | 827 / 1,235 |

With four such processes on the machine's four cores, the last took 14.9 / 25.4, and version 0.1's kernel 19.9 / 25.5.

### A tighter bound

We counted how many of the 33 groups that passed would still pass under each remedy.

| Remedy | Groups | |
|---|---|---|
| A single counts only for its own lane | 22.3 | Built. It costs a row of sums for each lane |
| A single is divided by its own spectrum's length, and not the group's shortest | 24.9 | Needs a scale for each lane, whose lines would cost what it saves |
| Singles matched by position, and not by bin | 30.9 | No bits to spare in a posting |
| Columns matched by position | 31.1 | The same |
| Only the heavier of two query peaks counts | 31.0 | Built |
| All five | 15.9 | |

"The heavier counts" looked the least of them, and we left it for last. It gained 9%, because it also tightens each lane's bound:
exact scores fell from 4.8 a query to 2.2. At 0.5 Da, where query peaks often overlap, it took the speed from 0.71 to 1.10.

### A prefetch that does nothing

The first kernel took 20 us in one minute and over 50 in another, and the extra time lay on loads of lines that had long been asked for.
A small program asked for 400 scattered lines, waited, and then read them one after another:

| Hint | Time to read a line |
|---|---|
| `prefetcht0`, in a burst / one every 50 cycles | 15 to 17 ns / 6 ns |
| `prefetcht1`, in one run of three | The same |
| `prefetcht1`, in the other two | 100 to 115 ns, as if it had never been asked for |

We do not know what switches it. Version 0.1 used `prefetcht1` everywhere, which may explain part of its twofold swings. In such a
minute the new kernel took 38.7 us with that hint and 21.7 with the other.

These processors also drop a request when too many are under way: 18% of a long burst, and 1% at one request in 11 ns. So each step
asks for lines in proportion to its own work, and the two long loops ask again for what they are about to read. Without that second
request, four busy cores were 11% slower. Warming the host's page tables is worth 6%.

## The sweep stays

Whole labs in each layout, in one process, taking turns. Each threshold is that of 16 labs of the same size.

| Spectra | Rows and the [sweep](sweep.md) | Bytes | Compact | Bytes |
|---|---|---|---|---|
| 250,000 | **1.7 / 4.7** | 230 | 3.3 / 6.3 | 245 |
| 500,000 | **2.7 / 7.3** | 228 | 3.7 / 7.3 | 233 |
| 1 million | 3.4 / 8.2 | 226 | **3.1 / 6.0** | 220 |
| 2 million | 9.0 / 20.1 | 224 | **5.5 / 10.5** | 206 |

A block costs 45 lookups however few of its groups are in the window, and a thin lab has no replicates to share a posting.
So one kernel cannot serve all sizes.

## How it is tested

The property test against brute force ran 4,000 labs once, and runs 256 in the suite. `index/tests/index/extremes.rs` has copies of one
spectrum (a million once, and 55,000 in the suite), a library without replicates, 50 peaks within one tolerance, and damaged segments.
Of eight planted bugs the tests caught seven. The eighth skipped a second round only when its cut lay within 0.0007 of the threshold.

## What failed

- **7 us is missed**, at about 10 on a quiet machine and 15 to 20 on a busy one. A query reads 830 lines. Where the host uses small pages,
  asking for a scattered line and doing nothing else took 7.7 ns, which makes 6.4 us.
- **Asking for postings only just before the walk reads them**, 24 to 96 lines ahead, was no quicker than asking a turn ahead and again.
- **More probes in flight.** Twelve were up to 13% slower than eight, and five are as quick as any.
- **Passing over a layer that holds no deposit of a search's range** was taken back: the segments that a merge makes did not know their
  layer's deposits. A search of a twentieth of a lab's deposits takes 46 us without it, where version 0.1 took 123.

## Wrong guesses

- **"The loops without branches are slow because the host forbids speculation past stores."** A small program showed that it does not.
  The first kernel simply spent about a hundred instructions on each pair, most of them on moving a struct of bytes piece by piece.
- **"The compiler will vectorise a loop over 16 words."** Inside another loop, it vectorised the outer one with gathers, which cost 2 us
  a query. The loops are flat now.
- **"The labels' checksums cost 1 us."** Those samples were the check of the files when the lab was opened. The labels cost under 0.1.

Its figures against version 0.1 were measured at 1edb2e4, and are in `docs/design/kernel.md` at 76c8faa.
