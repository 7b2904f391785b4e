# What better thresholds and fewer hits could still save

## The problem

With slow labs out of the way, we wanted 1.5 times version 0.1's highest passing rate. Four ideas were on the list: thresholds raised on the way down,
fewer hits, a first wave that spares slow labs, and cheaper wake-ups. Before building any, we measured the most that each could give.

## Thin labs: a bound from a score floor

A floor of 0.45 removes nearly all hits and all the extra work of the first wave, so no scheme of thresholds can save more than it does. These are
the cores that the nodes used at b58e5a5, for 200 labs of 100,000 at 120 batches a second, on one machine of 8 cores. The variants ran in turns, for 12 s each.

| Variant | Cores | Frames to labs a second |
|---|---|---|
| As it was | 6.1, 6.8, 6.4 | 6,500 |
| A floor of 0.45 | 4.8, 4.1, 4.5 | 6,500 |
| Ticks of 80 ms, not 40 | 6.3, 5.5, 6.2 | 4,900 |
| A first wave of 13 labs, not 25 | 5.3, 6.1, 5.6 | 5,400 |
| No ceilings at leaves | 5.5, 6.2 | 6,400 |
| Aggregators wake every 5 ms, not 2 | 5.2, 5.7 | 6,400 |

The machine was noisy: the first row had taken 4.9 cores at 110 batches a second a few minutes earlier. So only the floor stands out. **Perfect
thresholds would save under a third,** and real ones far less. A profile agreed. No function had a tenth of the time, and scoring, naming and merging hits had about a
fifth together.

## Full-size labs: a larger first wave does what a cascade would

A lab of 20 million took 31 µs a query with no threshold, and 21.7, 20.0 and 18.3 with the thresholds of 32, 128 and all 2,000 labs
([full-size-run.md](full-size-run.md)). From those figures, for 2,000 labs:

| Design | Mean µs, calculated |
|---|---|
| A first wave of 32 | 21.9 |
| **A first wave of 128** | 20.7 |
| 32, then the rest of the gateway's region, then the nearer half of the world with the better threshold | About 21 |
| Every lab knows the final threshold | 18.3 |

The farthest regions must be asked at once, or they miss the deadline, so a cascade helps only half of the labs. A larger first wave gains as much and is
only a setting. The full-size run used `first_wave=128`. The default stays 32, since 2,000 thin labs pay more for the extra wake-ups than they gain.

## Not built: telling labs which peptides are already known

This would cut a later lab's hits from 0.95 to 0.30 a query. But it tells every lab what the first wave's labs hold, even a lab that the others would not
let search them ([access.md](access.md)). A hash does not hide a peptide, since all likely ones can be tried. Ten names would also add half to the bytes of a query.

## What we did build

First waves spare slow labs ([slow-labs.md](slow-labs.md)). The rest of the effort went into the kernel, where nine tenths of a large lab's time is.

## The result

At 128 labs of 4 million, b6e3f60 and b58e5a5 both pass at 550 batches a second and fail at 650, in each of three alternating runs
([all runs](earlier-large-runs.md#a-smaller-mesh-128-labs-of-4-million)). **The goal of 1.5 times is missed.** Labs take over four fifths of the CPU, at 9 µs a query,
and the compact index is smaller than the old one but hardly quicker.

### At 200 labs of 100,000

On a quiet machine of 32 cores, b58e5a5 and 860c5fc took turns on new seeds, with
`bench mesh --find-max --batches-per-s 450 --step-seconds 6 --seconds 30 --check 300`. Each rate was held for only 30 s, which flatters both.

| Seed | Commit | Spectra a second and core | Batches/s | Good | Wait, p50 and p99 | Cores used | Rates that failed |
|---|---|---|---|---|---|---|---|
| 9411 | b58e5a5 | 1,302 | 416.7 | 99.99% | 592, 890 ms | 24.5 | 562.5, 503.1, 475.8, and 450 over 30 s |
| | 860c5fc | 1,485 | 475.8 | 99.87% | 618, 946 | 26.8 | 562.5, 503.1 |
| 9412 | b58e5a5 | 1,573 | 506.6 | 99.41% | 634, 917 | 28.1 | 570.4, 537.6 |
| | 860c5fc | 1,346 | 430.9 | 99.96% | 608, 898 | 26.3 | 450 |
| 9413 | b58e5a5 | 1,499 | 481.8 | 99.61% | 605, 939 | 25.9 | 591.2, 515.8 |
| | 860c5fc | 1,406 | 450.0 | 99.97% | 615, 893 | 26.8 | 562.5, 503.1, 475.8 |

**There is no gain, and perhaps a small loss.** The new median is 0.94 of the old, and lies inside the old range. The nodes used 56 to 61 ms of CPU
for a batch, against 54 to 59. The new labs are guarded, and their leaves check every hit; we did not time these apart. No answer was wrong.

Three of the new code's short steps failed almost wholly, with 2% to 13% good before they were given up, at rates within a tenth of one that passed.
The old code's worst failed step had 71%. We did not find out why.
