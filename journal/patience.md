# Labs wait for the wave as long as the batch can afford

## The problem

Dense labs used 12 to 17% more CPU with [guesses](guessed-thresholds.md) than 0.2.0 did. The gateway chose between wave and guess by their mean thresholds, and took no notice of the load.

## What thresholds can give

We scored 30,000 generated queries against every lab by brute force, kept each lab's top ten, and replayed the designs on that record. The figure is the hits that a lab returns for a query.
On a running dense mesh, each hit more cost about 8% of all CPU. A *miss* is a spectrum whose threshold was too high, and a batch has 100 spectra.

| Threshold | 32 labs of 6 million | 200 of 100,000 | Misses, dense |
|---|---|---|---|
| None | 9.53 | 4.94 | 0 |
| The earlier guess | 6.66 | 0.89 | 0.003%, on the samples that set its margins |
| The same, ten times as bold | 4.47 | 0.62 | 0.16% |
| The tenth score of 1/32 of the labs | 7.42 | 1.84 | 0 |
| ... of 1/16 | 5.39 | 1.07 | 0 |
| ... of 1/8, which is the wave | 3.42 | 0.62 | 0 |
| ... of 1/4 | 2.09 | 0.39 | 0 |
| ... of all | 0.85 | 0.19 | 0 |
| A guess that knows the hits of 1/32 of the labs | 5.53 | 0.77 | 0.003% |
| ... of 1/16 | 4.39 | 0.68 | 0.003% |
| ... of 1/8 | 3.20 | 0.53 | 0.007% |
| The wave's seventh score | 2.41 | | 0.14% |
| The wave's sixth score | 2.09 | | 0.89% |

**Our wrong guess** was that a few labs' own scores would make a guess much tighter. At a risk that a batch can bear, they add little to the score that those labs have proved.

These designs were judged on that record, and not built.

| Design | Why it lost |
|---|---|
| A cascade of 4, 8 and 20 labs | About 2.7 hits for the wave's 3.85, so 9% of the CPU. It adds about 200 ms to a 99th percentile that is already 700 ms at 70% busy |
| A wave of two regions | 3.4 hits, so 3% of the CPU, for 65 ms or more |
| A third turn for regions at a middle distance | 3.2 hits, so 5%, for about 130 ms |
| Tiers raise the thresholds of work that waits | A leaf asks its labs within one tick, and has heard next to nothing by then |
| A lab returns only its best few, and names its cut-off | Some dense lab has 5 hits at or above the tenth score for 5% of the spectra, and 7 for 0.06%. The wave already gives fewer |

## The rule

A batch with guesses asks its wave from those guesses. Every other lab waits for the wave at most for its **spare time**: what it is nearer than the farthest lab, plus the batch's **patience**.
If a usual wave takes longer than that, it goes at once. Patience is the time for which requests wait at labs, less 10 ms, times the spectra, over the root of the labs. It ends at 250 ms.

So an idle mesh answers as soon as its farthest lab can, and a full one waits as 0.2.0 did. A single spectrum hardly ever waits. The comparison of mean thresholds, and the wave on every 50th batch, are gone.
A wave with guesses has an eighth of the labs however many they are. If it has over eight, or over 32 in a patient batch, it takes ordinary ticks, and so no frames of its own. Without urgent ticks, a wave of four took 188 ms in place of 150.

Each run below had 12 cores of a busy Zen 5 for nodes and load, sliced labs, and 12 to 15 s. The speed of those cores drifts by a tenth, so the bytes are the firmer figure. A hit has about 47. No checked answer was wrong.

| Mesh, batches a second, seed | Build | Median and p99, ms | Good | Cores | Bytes from a lab for a query | Repaired |
|---|---|---|---|---|---|---|
| 32 of 6 million, 170, 4103 | Before | 472, 799 | 99.88% | 8.38 | 264 | 1.2% |
| | No guesses, as in 0.2.0 | 553, 666 | 100% | 7.30 | 192 | |
| | Never patient | 474, 701 | 99.96% | 8.62 | 284 | 1.4% |
| | Always patient | 553, 681 | 100% | 7.23 | 182 | 0.3% |
| | A third of today's patience | 505, 682 | 100% | 7.50 | 205 | 0.5% |
| The same, 200, 4106 | Before | 466, 794 | 99.92% | 8.39 | 265 | 1.4% |
| | **The rule** | 559, 716 | 100% | 7.71 | 195 | 0.2% |
| The same, 40, 4106 | **The rule** | 400, 591 | 100% | 2.38 | 257 | 1.1% |
| 200 of 100,000, 140, 4106 | Before | 460, 852 | 99.94% | 7.40 | 63 | 1.7% |
| | Never patient | 434, 773 | 100% | 6.94 | 63 | 1.6% |
| | Always patient | 584, 871 | 99.94% | 6.26 | 39 | 0.4% |
| | **The rule** | 499, 848 | 100% | 6.51 | 52 | 0.9% |
| The same, 30, 4106 | **The rule** | 403, 756 | 100% | 2.78 | 64 | 3.3% |

"Before" counted only the guesses that were too high. The others also count a repair that left early and proved needless, which costs no wait.
Ordinary ticks for the wave cut the frames to 200 labs from 6,500 a second to 4,600, which is the gain of the row "Never patient" there.

These runs had 32 quiet cores of a Zen 3, seed 4107, and one build, in which the rule could be switched off. The mesh was 32 labs of 6 million in a slice of 0.03, at 450 batches a second for 12 s. Each ran once.

| Build | Median and p99, ms | Good | Cores | Labs, µs a spectrum | Bytes from a lab for a query |
|---|---|---|---|---|---|
| Never patient | 581, 888 | 99.69% | 25.5 | 411 | 301 |
| No guesses, as in 0.2.0 | 676, 908 | 99.57% | 21.5 | 337 | 218 |
| **The rule** | 672, 912 | 99.61% | 20.6 | 317 | 205 |

So patience saves 19% there, and guesses 4% beside waves alone. A 99th percentile of 912 ms leaves no time for a third turn. We did not search for the highest rate.
At 40 batches a second, in the meshes of [results-0.3.md](results-0.3.md), dense labs waited 401 ms (p99 577) on 2.62 cores, and thin ones 406 ms (p99 648) on 3.35.
0.2.0 had taken 2.22 cores for the dense ones in that earlier sitting, so **"no more CPU" is still missed under a light load.**

**A busy dense mesh is back at the cost of 0.2.0's thresholds, and hardly below it.** An idle one still returns as many hits as before, which is what the rule chooses.

**Our mistake was to give ordinary ticks to a wave that is waited for.** The rows of 200 labs above still have that. A leaf then holds the wave's hits until its slowest lab has answered.
At 500 batches a second on 32 cores, that build was no better than 0.2.0, and perhaps worse. We repeated it on six cores, at 130 a second and over 80% busy, in two pairs of 10 s.

| A wave of 25 labs | It takes, ms | Median wait | Good | Repaired | Cores |
|---|---|---|---|---|---|
| Ordinary | 237, 233 | 715, 697 | 99.77%, 96.92% | 5.4%, 4.8% | 4.95, 4.82 |
| Always urgent | 151, 161 | 571, 636 | 99.92%, 99.23% | 0.6%, 2.3% | 4.74, 5.09 |

A wave of up to 32 labs is now urgent once the patience is 100 ms. That very rule was not run under load. A wave of 250 labs is never urgent, so a full batch among 2,000 busy labs may still wait for it in vain.

## The guesses

| Model, with margins that miss 0.03% | Dense, hits | Thin |
|---|---|---|
| Least squares, as before | 6.29 | 0.86 |
| The same, fitted to the 25th score | 5.77 | 0.76 |
| **A regression for a low quantile** | 4.99 | 0.76 |
| With the tail of a stranger's score, by convolution over the peaks | 5.11 | 0.79 |
| Boosted trees on all of that | 5.17 | 0.77 |

We spent that gain on a lower risk. A margin no longer follows the worst sample of its class. It lies some *widths* below the class's lowest tenth. Learning as a gateway does, on 56,000 queries of both meshes:

| Widths | 5 | 6 | **7, with no patience** | 8 | 9 |
|---|---|---|---|---|---|
| Misses | 29 | 12 | 4 | 1 | 1 |
| Dense, hits | 4.8 | 5.5 | 6.2 | 6.8 | 7.4 |

A batch with full patience takes 8.5, since it has no time for a repair. A guess that fails only because many labs are missing now costs the debt no more than its repair did.
Before, an overload stopped the guessing, which made each query dearer.

**Privacy.** A score is learnt only if all its ten hits are from labs that answer every researcher. A lab has seen that query, and any researcher can get the score by sending it again. So there is no secret left in the model,
but for whether a query was left out. We also thought of noise on the scores, which would have drowned the margins. A mesh in which most labs block somebody learns slowly, and uses waves meanwhile.

## Real spectra, and traffic that changes

One gateway of 16 generated labs of 500,000 got these batches of 50 from four researchers, in this order. The deadline was 3 s, and every answer was complete.

| Traffic | Batches | Before: guessed, repaired | Now |
|---|---|---|---|
| Generated | 240 | 195, 5 | 194, 1 |
| Real queries from public runs | 51 | 51, 2 | 32, 0 |
| Other real runs, some of low resolution | 74 | 73, 3 | 61, 4 |
| Real spectra with only their ions | 130 | 15, 0 | 39, 2 |
| Real library spectra of 19 sources, shuffled | 323 | 0, 0 | 0, 0 |
| Generated again | 160 | 20, 0 | 0, 0 |

**On these real spectra, guessing turns itself off.** That is cheap and safe, and each answer then waits about 100 ms for its wave. So the short waits of our benchmarks rest on queries that resemble the libraries.
In a replay of 28,767 real spectra, 1 to 5% of the raw queries in most of the denser classes had fewer than ten hits, mostly at masses over 2,000 Da. The model judges a precursor's density by the traffic,
and real runs repeat their precursors. None of twelve other margins guessed for more than a third of them, or saved more than 4% of the hits.
A mesh of the 19 real libraries, with 16,110 spectra, hardly ever has ten hits, and never guessed. We have no real library that is large enough to tell more.
A density taken from the labs' bins, and not from the traffic, is the thing to try.

## The wait among 2,000 labs

We traced 3,210 batches among 2,000 sliced labs of 20,000, at 60 a second on 12 cores, before these changes. The times are the gateway's, whose median was 668 ms.

| What the batch waited for last | Share | Median, ms |
|---|---|---|
| A region's ordinary reply | 45% | 530 |
| The cut-off, in the samples that we read for a stalled lab | 23% | 930 |
| A verdict on a stalled lab | 15% | 751 |
| A late lab | 11% | about 770 |
| A lab that the read had shown to be changed | 3% | 920 |
| A repair | 3% | 928 |

A region took 218 ms beyond its round trip, with ticks of 100 ms. The verdicts took twice as long as they should ([F1121](bugs/F1121-stalled-lab-needs-two-verdicts.md)).
With that mended, 12% of the guessed batches ran to their cut-off, on cores that were 87% busy.
The median did not fall in that run. It did once each lab also had its own ticks: the researchers' median went from 630 to 504 ms, and 1% of the batches ran to their cut-off. We cannot give each change its share.

On 32 quiet cores, with whole labs at 400 batches a second for 40 s, two runs had medians of 514 and 509 ms, where [it had been](results-0.3.md) 668 to 698. Of 16,000 batches each, 1 and 2 were not good, and 16 and 17 were repaired.
The goal of 500 ms is just missed. A verdict still ends 30% of the batches, after 633 ms in the median, where the others take about 465. A mesh that `up` crowds onto one machine waits 450 ms for a silent lab, and not 380.
