# The kernel's third attempt: a twentieth on one processor

## The problem

[The last attempt](pacing.md) left the kernel at 0.77 of 0.2.0's time on a Zen 3, and 0.81 with AVX-512. The goals were 0.7 and 0.55.

**Both are missed again.** One change of prefetches gained 5% on a Zen 5, and at most 1% on a Zen 3. The format is unchanged.
These are three runs with the seed 90817, on which nothing was tuned. The Zen 5's lab held a fifth of the precursors.

| Share of 0.2.0's time | Alone, before | Alone, now | Eight at once, before | Eight at once, now |
|---|---|---|---|---|
| Zen 3, AVX2 | 0.778, 0.774, 0.764 | 0.778, 0.766, 0.766 | 0.752, 0.750, 0.735 | 0.746, 0.746, 0.726 |
| Zen 5, AVX2 | 0.740, 0.760, 0.754 | 0.689, 0.724, 0.715 | 0.759, 0.746, 0.745 | 0.727, 0.718, 0.719 |
| Zen 5, AVX-512 | 0.854, 0.817, 0.807 | 0.778, 0.765, 0.766 | 0.806, 0.788, 0.787 | 0.764, 0.768, 0.759 |

The program is `race/` in 8c688359, and it compares every hit with 0.2.0's. A *point* is a hundredth of 0.2.0's time. Nothing was timed on a Xeon.
Two copies of the same code, each with its own index, differed by up to 4%. So small changes were also switched frame by frame on one index, which is good to about 1%.

## What won

Loads of columns still waited for 4.6 points, though each was asked for twice. We timed that loop by the size of its round. **Rounds of over 2,000 pairs come in 4% of queries, and have 45% of all chosen pairs.**
The queue never reaches most of their lines, so the loop's own request was the only one. It came too late for main memory, and it named only a column's first line, where the 16 bytes often lie in two.
The tails of the walk had the same gap. 7ba922cd mends both.

| Zen 5, AVX2 | Clock ticks a query in the columns' loop | The whole search |
|---|---|---|
| Before | 2,500 | 1 |
| Ten vectors ahead and not five, the first ones too, and only those queued | 2,240 | |
| ... and both lines of a column | 1,950 | 0.958, with 14 ahead |
| ... twenty ahead | 1,880 | |
| ... 14 ahead, and both lines of a tail | | 0.954 |
| With everything in the cache | 1,320 | |

## What lost

**Dilated rows** (97726931). A row also bounds the postings within 0.028 of its ion, which are kept again in the group's record. A run that lies that close to an ion then needs no list.
Runs with a dense ion have 35 of 185 visits and 151 of 1,127 pairs. The hits were the same, and it took 187.8 bytes for 186.0. The walk and the sums gained 2 points, but finding the postings
in the records cost 3.4 on the Zen 5, and 6 to 7.5 on the Zen 3. We think that it waits for their columns, whose places are known one step too late. The whole was 3% and 4% slower.

**Looking pages up on a wrong path** (8d0572ba, 48301564). A prefetch cannot retire until its page is known. So we put four behind a `call` whose return address is then changed. The processor begins them by a wrong guess,
and the look-ups go on while it works. That does work:

| µs for 96 pages amid other work, in `race/aside.c` | Zen 3 | Zen 5 |
|---|---|---|
| The work alone | 3.1 | 3.3 |
| No touches | 10.4 | 16.0 |
| One burst of touches, as in the kernel | 4.9 | 5.9 |
| Four on each wrong path | 3.9 | 4.5 |
| ... and then a burst | 3.8 | 4.1 |

In the kernel the touches fell from 10 points to 4 on the Zen 5, and from 6.3 to 3.4 on the Zen 3. But 25 more wrong branches took about 4 back. The whole gained 0 to 5% on the Zen 5, which is hardly more than the noise, and lost 1 to 3% on the Zen 3.
The return must be delayed until the addresses are ready, or nothing is begun. It would also break under a shadow stack.

| Other ideas | Result |
|---|---|
| A long round fetches its records over many turns (114d105a) | 1 to 4% slower on the Zen 3 |
| Half as many requests again in every loop | 4% slower on the Zen 3 |
| Singles for one lane in six (2e808254) | 0 to 2%, at 189.7 bytes |
| A folded set of slots for short ranges; asking again for the first tails; no checksums at all | Each about 1%, which is the noise. None is kept |
| Six queries under way; asking for more lanes' offsets | Nothing |

**Not built:** columns that a peptide's groups share, and blocks of four for `vpdpbusd`. Each needs new records. The loop that blocks would shorten is now about a tenth of the time, and a third of that is waiting.

## Wrong guesses

- **"What the Zen 5 gains, the Zen 3 gains."** It drops requests that come in bursts, and ours now come 32 in a row. That may be why it gains so little, but we did not profile it again.
- **"Dilated rows save 4% for 5 bytes."** They lose 4% for 2.
- **"Other labs can be built beside a timing."** In that run two searches on the Zen 3 seemed 12 and 15% slower than before: fragments within 0.05 Da, and within 0.5 Da with no threshold.
  With nothing else running, and the seed 1, they took 1.02 and 0.97. No search then took over 1.03.

## Other labs

On the Zen 3, with the threshold of 16 labs and with none, as shares of 0.2.0's time: a lab without replicates took 0.88 and 0.83, one of a million 0.85 and 0.82, and one of 100,000 0.95 and 1.05.
The new seed's lab takes 184.7 bytes a spectrum. In `bench lab --spectra 20000000 --seed 90817 --first-wave 1 --hours 1`, once on a busy Zen 5, recent layers cost 1.9%, and 3.8% at worst.
Merging took 2.4% of a core, and none of 19,750 answers was wrong.

## How it is tested

Only hints to the processor changed. The index's 50 tests pass unchanged, with the real spectra. Nothing was fuzzed again.
