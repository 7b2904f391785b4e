# Bars, families and busy cores: an eighth, and not a half

## The problem

Every lab searches every query, so a lab's CPU for one query decides the target. We wanted a standard query to take 0.6 of 0.4.0's time with AVX2, and a popular one 0.4, in at most 195 bytes a spectrum.

**Both goals are missed.** A standard query takes 0.87 to 0.90, and a popular one 0.60 to 0.70. [The kernel's page](../docs/evaluation/one-lab.md) has today's figures.

Unless a figure says otherwise, it is from a virtual Zen 3 with AVX2, **on all 32 cores at once**. Copies of the index took turns in one process, on the same frames of 3,200, and their hits were compared.
The library is a [mosaic](../docs/reference/bench-lab.md#with-the-thresholds-of-a-large-mesh) of 30 labs of 20 million in 256 cells, with the seed 1. 0.4.0 gets the thresholds of 32 labs, and the new code those of 64 and their bars.
The ranges cover 808b24a0 and 47116529. The last commit, cdb75278, combines settings that had each been raced, and was not raced itself.
Ratios within a run are good to about 0.02. Counts are callgrind's. The program is `race/` in 1ac7b0fe.

## What each step gains

| Step, by itself | A standard query | A popular one |
|---|---|---|
| The thresholds of 64 labs in place of 32, for 0.4.0 | 0.96 to 0.97 | |
| Families, and the choice of prefetch hints, without bars | 0.96 to 1.03 | |
| **Those, and bars** | **0.88** | **0.64 to 0.70,** and 0.61 to 0.62 alone |
| A family's members are bounded eight at a time | 0.99 to 1.03 | 0.97 to 1.00 |
| Five queries under way, and not eight | 0.95 to 0.97, and 1.00 to 1.05 alone | |

A query that nobody holds takes 0.96 to 1.03 of 0.4.0's time, and one that labs hold 0.92 to 0.97. So nearly all the gain is that of the bars and the wider wave, on a third of the queries.

**A bar** is a peptide with its best score so far. It is tested where a label is read anyway, and for a family before any record is. A query has 0.53 bars over 1.5 times its threshold.

**A family's core** is a second copy of its commonest ions, with four bits a lane. Its groups keep their postings, so that the exact score and the decoder are unchanged, and a stranger's first stage is as tight as before.
Rounding each share up added 0.07 to every bound, and nearly half of a family's groups still passed (a9747e3b). So shares are rounded to the nearest level, and one more row bounds the errors.

Cores from 192 replicates on took a lab of 20 million to 195.7 bytes a spectrum, from 186.7. They now begin at 384, which gives 192.0. Sorted spectra become sheets in about 1.1 to 1.2 times the processor time of 0.4.0, in runs that varied from 1.06 to 1.55.

## The roofline

| For a standard query, at 808b24a0 | Instructions | Cold lines | µs, with the timers |
|---|---|---|---|
| Loading and locating the query, and taking turns | 3,900 | 13 | 1.5 |
| Touching pages, and asking for a step's first lines | 600 | | 1.5 |
| The directory, and listing what to read | 5,800 | 43 | 1.5 |
| Walking the postings | 7,600 | 161 | 3.0 |
| Adding 1,100 pairs up | 7,200 | | 1.6 |
| Dense rows, and the groups' bounds | 2,500 | 68 | 0.9 |
| Families | 4,500 | 29 | 1.0 |
| Choosing 7.8 groups, and finding their pairs again | 4,700 | | 1.2 |
| Their heads, columns and lanes | 6,300 | 59 | 2.3 |
| Exact scores and ranking | 1,500 | 2 | 0.6 |
| **In all** | **45,000** | **379** | **15** |

- **Instructions alone allow 0.6.** With its lines in the cache a query took 10.6 to 10.9 µs, where 0.4.0 took 17.4 to 19.8 cold. That is nearly twice a lone core's time, so two threads probably share each core.
- **Memory alone allows about 0.45.** A scattered line takes 21 to 24 ns when all cores ask, and no less in runs of four. In runs of eight it takes 18 to 20, and of sixteen 13 to 14. We think that the processor fetches about five lines too many for each run. No order of requests saved more than a seventh, and `prefetchnta` nothing.
- **A threshold that nothing passes still takes half of 0.4.0's time,** 9.3 to 9.6 µs. So no bar, family or threshold can reach 0.45. That needs a cheaper first stage, and [three](records.md) [earlier](pacing.md) [attempts](second-lines.md) found none.

A popular query takes 188,000 instructions and 1,450 lines, of which the core has 500. Thirty of its 150 groups still pass. Its time is mostly that of its lines: a tenth fewer instructions saved 2%.

## What failed

The format's settings lie on a plateau. A *cost* here is the instructions, plus 30 for a wrong branch and 50 for a cold line.

| Variant of 808b24a0 | Cost | Time | Bytes in the mosaic, from 193.7 |
|---|---|---|---|
| Envelopes up to a squared length of 4, and not 2.9 | 1.00 | 0.99 to 1.07; popular 1.04 to 1.06 | 190.7 |
| ... of 2.25 | 1.05 | | About 199 |
| Singles for one lane in eight | 1.02 | | About 199 |
| A core of the ions that a tenth of the lanes have, and not a quarter | 0.99 | 0.94 to 1.04 | 197.1 |
| ... that 45% have | 1.02 | | |
| Cores from 600 replicates on | 1.00 | | |
| A family is opened for 12 passing groups, or 24, and not 6 | 1.00, 0.99 | 0.99 to 1.02 | |
| No family is ever opened | 1.05 | | |
| Twelve queries under way | | 1.03 to 1.05 | |
| Sheets of 2,048 groups, in frames of 800 | | 1.02 to 1.06 | 194.0 |
| No pages touched, in frames of 800 | | 1.02 to 1.03 | |
| No second request for postings, or for rows and records | | 0.96 to 1.07 | |

- **A core's products in bytes** (0cc32b02) need fewer instructions for each line. But rounding them adds about 0.005 to a bound, and a quarter more groups then pass. A popular query cost 1.02, against 0.94 with products in 16 bits.
- **Each dense ion's row in one piece** (38503c67) took 0.95 to 1.01 in a first race, and 1.01 to 1.03 in a second. **A lead of 176 lines** (bd926524) gained 3% on a busy Xeon, and lost 1% on the Zen 3.
  With both, and five queries under way, a lab of a million took 1.07 to 1.10 of 0.4.0's time, and one without replicates 1.04 to 1.13. They had taken 1.02 to 1.04. We did not time the three apart there, and took all of them back for such labs.
- **Touching only the pages that are read, listing whole vectors across the runs, and shuffling the queue** each took 0.94 to 1.03.

## Wrong guesses

- **"On all cores, count lines and not instructions."** Seven tenths of the time remain when every line is in the cache.
- **"Settings that were tuned for weak thresholds are wrong for strong ones."** None moved the cost by over 1% in our favour.

## In a mesh

We wanted 1.5 times the peak of 0.4.0 with 128 labs at full density. **It is about 1.2, and in the worst run there was no gain.** bdb559a3 and 2d3a7ff4 took turns on the Zen 3, each time with a new mesh:

```sh
spectramesh bench mesh --labs 128 --spectra-per-lab 20000000 --mass-slice 0.05 --seed 7719 --find-max --batches-per-s 100 \
    --warm-up 4 --step-seconds 6 --seconds 12 --check 50 --load-cores 2
```

| Batches a second: the highest that passed, and the lowest that failed | First turn | Second | Third |
|---|---|---|---|
| 0.4.0 | 84, 100 | 84, 100 | 84, 100 |
| Now | 106, 112 | 84, 100 | 100, 106 |

**We allowed each run only 270 s, which ended all six after four steps.** So these are steps of 6 s, no rate was proved in a longer run, and we have no figures of CPU.
A run stops at a wrong answer, and none did. A step checks only 50 spectra against the oracle.

All six failed steps of the new code had refusals, of 2 to 18%, and five of them had no batch that was answered and not good. Two of 0.4.0's three failed by late labs alone.
So admission may set the new code's limit before its cores do. We did not trace that.

## What is left

These are estimates. Taking a core's postings out of the lists would spare a popular query 3,000 of its 4,100 pairs, and the mean 3 to 5%. Its groups' exact scores would need another way to their columns.
A dozen loops could each lose a fifth of their instructions, which is about 1% of the time each, and 7% together.

## How it is tested

Somebody who had not written the families and the joined jobs tried them, and found no wrong hit and no crash. `index/tests/index/families.rs` ran 1,200 libraries against brute force, with AVX-512, AVX2 and portable code.
At first it missed a planted bug that made the errors' bound four times too low. Queries that are unlike the replicates now catch it.
The older property test ran 1,000 labs, and 25,000 damaged files of a family crashed nothing. `sheet_search` was fuzzed for only 4,000 inputs. Those runs were at 808b24a0, and the later steps have had the suite's usual cases.
A probe takes an index from 0.4.0 and back on real processes, with the same hits and an untouched log.
