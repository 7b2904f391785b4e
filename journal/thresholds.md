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
only a setting. The full-size run used `first_wave=128`. The default stayed 32, since 2,000 thin labs pay more for the extra wake-ups than they gain.

## Not built then: telling labs which peptides are already known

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

## After 0.4.0: hurrying, bars and a larger wave

[K38's fix](bugs/K38-guesses-give-away-sums-of-scores.md) left nearly every researcher without guesses, so 200 labs answered in 558 ms where 0.3.0 had taken 446.
And a full-size lab needed half of its cost. We first timed a lab as large and as cold as one of 20 million, with the thresholds and bars that 2,000 generated labs really give.

| Share of a lab's time | No bars | Only bars over 1.5 times the threshold |
|---|---|---|
| No threshold | 1.98 | |
| The threshold of 32 labs | 1 | 0.94 |
| 64 | 0.96 | 0.89 |
| 256 | 0.90 | 0.84 |
| All 2,000 | 0.87 | 0.81 |
| A threshold that nothing passes | 0.51 | |

**So no protocol can halve a lab's cost.** One function now chooses all thresholds and bars (`gateway/thresholds.rs`), and `findings.rs` proves each reply against them.

### Hurrying

A common model would have had to learn from the gateway's own queries, which resemble no real traffic. So far labs start at once with no threshold at all, while requests hardly wait at the labs (`gateway/spare_cpu.rs`).
That needs no model, holds for any spectra, and keeps K38's promise. Two earlier designs are in the history:

| Design | Why it lost |
|---|---|
| 8d08860b: a rate of hurried spectra that halves at any strain | It finds the limit by passing it, which loses batches |
| cdffe08c: the labs' mean wait, with a guess at what a slow lab will shed | It trades a slow lab's coverage for the median. Slow labs now wait for the whole wave |

These are 200 labs of 100,000 with 3,000 researchers, at 40 batches a second on ten cores, by turns for 8 s each. Both new rows have [the pings and ticks](quiet-labs.md). No checked answer was wrong.

| | Median wait, ms | Cores | Labs' CPU for a spectrum, µs | Hurried batches a second |
|---|---|---|---|---|
| 0.4.0 | 522, 522, 518 | 3.8, 3.8, 3.7 | 568, 564, 540 | |
| Without hurrying | 495, 500, 506 | 4.2, 4.5, 4.2 | 631, 669, 639 | 0 |
| **With it** | 437, 446, 472 | 4.9, 5.2, 5.2 | 753, 805, 800 | 30, 25, 25 |

That is 0.84 to 0.91 of the old wait, so **the goal of 0.75 is missed** in this run. The machine was half full, and a quarter to three eighths of the batches were no longer hurried. We did not run a lighter load.
The new code uses more CPU here even without hurrying. It sent labs a third more frames, probably because its ticks were shorter.

### Bars

An earlier section rejected bars for what they reveal. They now come only from labs that answer every researcher, asked in a request of their own, as [the privacy page](../docs/reference/privacy.md#bars) says.

[The kernel's entry](families.md) has what they gain at a lab. We did not time them in a mesh.

**A test had stopped testing.** Three planted bugs in the proof of bars went unseen. The simulation gave its batches guesses of zero, a later commit hurried every batch with guesses, and so they had no bars.
The test now counts its bars, and `scripts/plant-bugs '^bars:'` catches all nine. On real processes, withdrawals at random never made a bar void in time to matter.
The probe finds a planted bug only since it has the administrator retire the very best hit, of which a gateway can hear before the lab.

### The wave's size

A wave of 64 saves a full-size lab 3% by the model of the table above. But each of its labs costs a frame. Among 2,000 thin labs at 400 batches of 10 a second, labs got 32,600 to 34,100 frames a second, and in 0.4.0 24,600 to 29,100.
We take the wave for the cause, so beyond 32 labs it now has no more labs than its batch has spectra. We have not measured that again.

### The bold home wave

Eight near labs start from nothing, and the rest of the gateway's region from a bold guess. By the model it saves 5% more, for 37 ms. It is 05d3bfe0, and 0c42aebf takes it out.
Its guesses need one model for all researchers, which breaks K38's promise, and the researchers of the standard workload send too little to have their own. [Among thin labs it loses to the plain wave](needless-waves.md#the-bold-home-wave).

### The peak among 2,000 thin labs

The goal was 1.3 times that of 0.4.0. **It is missed: there is no gain.** By turns on 32 cores, the highest rates that passed for 5 s were 466, 466 and 303 batches a second in 0.4.0, and 403, 500 and at least 282 with hurrying, bars, a wave of 64, compact replies and [the pings](quiet-labs.md).
The host disturbed the third pair, whose last step was cut off. At 400 a second both used about 21 cores, and a lab took 1.5 µs for each spectrum in both. A thin lab's time goes into frames and Linux, which no threshold touches.
Up to 28 batches a second were still hurried in some steps near the limit, and none in others. Each step began 3 s after an idle pause, which the labs' mean wait had not yet forgotten.
