# Waves, and what a hit costs

Unless it says otherwise, a figure here is from 200 labs of 100,000 spectra on `global`, in a single
run of 15 to 25 s on 16 cores of a machine that was busy with other work. They show directions.
[journal/performance-0.1.md](performance-0.1.md) has figures from a quiet one.

## The problem

A lab that knows nothing of the others returns its own top 10 for every spectrum. With 200 labs that
is about a thousand hits a spectrum, of which 10 survive.

## One wave or two

| | Rate | CPU for each query spectrum | Median wait |
|---|---|---|---|
| One wave (`first_wave=0`) | 100/s | 830 µs | 421 ms |
| Two, the first of 7 labs | 200/s | 510 µs | 538 ms |
| Two, the first of 13 | 200/s | 500 µs | 538 ms |
| Two, the first of 25 | 200/s | 500 µs | 529 ms |

Fixed costs weigh more at the lower rate. At one rate on a quiet 32-core machine, 193/s, it was 18.0
cores against 13.1, and 444 ms against 537. Two waves it is: a tenth of the deadline buys over a
quarter of the CPU. Both are in 78938cf, and the setting remains.

The first wave is one lab in 8, at most 32, in turn from those in the gateway's own region. After
100 ms half of it is enough, after 250 ms a quarter, and after 500 ms anything ([hiccups.md](hiccups.md)).

It was one lab in 16 until 87e4263. The two cost the same CPU, but the larger holds up nearer the peak.
At 590 batches/s with admission off, 13 labs collapsed to 0% good in both of two runs, and 25 had 99.9%.
The highest rates that passed for 30 s, alternately on a disturbed machine, were 226, 235 and 326 with 13
labs, and 268, 286 and 337 with 25. The larger won each pair, but the ranges overlap.

**A wrong guess.** We expected a larger first wave to keep paying, and had a third wave in mind. From
13 labs to 25 the bytes fell by 5% and the CPU not at all. Our reading is that what passes a threshold
is mostly replicates of the same few popular peptides, which every lab has, and no threshold stops those.

Sending the (peptide, score) list down would. We did not build it. A short hash of a peptide can
collide and withhold a true hit, and ten exact names would break the 200 bytes allowed for a query.

## Hits as bytes

With waves on, a lab still returned about two hits for each spectrum. A profile put 37% of all CPU in
making, encoding, decoding and inserting them, which was more than the search.

| | Lab | Leaf | Regional | Gateway | All |
|---|---|---|---|---|---|
| A struct with a string, decoded and inserted at every tier (41f202a) | 427 µs | 170 | 89 | 71 | 760 |
| **Flat records, read in place and merged once for each reply up (a71e80e)** | 334 | 89 | 42 | 48 | 515 |

The second row was run at 200 batches/s and the first at 150, and it also has the kernel emit hits
without copying them, and a region's second leaf stand by. Every leaf sends ten hits a spectrum up
whatever its size, so halving the leaves halves a regional's work. A lone list passes a tier unmerged.

## What did not help

- **Link-time optimisation:** 7.6 cores against 7.3 without, and a build of nearly five minutes.
- **Sending news up 100 ms after the first lab answered.** Under load labs answer further apart, so a
  leaf sent several replies of ten hits each where one would do, just when its parent could least
  afford it. At 2,000 labs, messages rose from 81,000 to 115,000 a second after one hiccup, and
  stayed there. Since 884f1a2 a relay waits until every lab has answered or gone quiet, or 300 ms.
  Waiting costs nothing, since a good answer needs them all anyway.
