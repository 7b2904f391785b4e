# What a large lab's recent deposits cost

## The problem

A lab that takes 1,000 spectra a minute is never freshly merged. Its small layers grew to 500,000 spectra in eight hours, and cost a query 13% on average and 21% at worst.
Among 2,000 labs some are always at their worst, and a good batch needs them all. The aim was under 7% at all times, for at most 3% of a core in merging.

## Options

1. **A fixed ratio, such as a rewrite at 1/256.** It is simple, and takes about 2% of a core at 1,000 spectra a minute. But it takes ten times that at ten times the deposits, and more on a slow processor.
2. **A rolling merge,** with one segment every 20 s. Rejected on paper. Its inputs shrink while new deposits grow, so the lab is always at the worst state of a merge in one go, with a layer more.
3. **A budget of time,** which we chose. Every merge is charged 40 times its CPU time. While nothing is owed, the large layer takes the others in once they are a thousandth of it. The old rule of 1/40 holds regardless.

Beside sheets, the recent spectra are also kept in one layer, up to 128,000.

The search changed too. The sheets used to go first, so that their hits could raise the scan's thresholds. That meant sorting the frame again and keeping every query's hits, and a layer of only 1,000 spectra cost 4%.
Now the scan goes first, and its few hits join each query's as the sheets finish it.

## Measured

`bench lab --spectra 20000000 --seed 77 --hours N` times the lab by turns with itself in one layer. The machine was a busy Zen 5, and the sheets' kernel was that of 0.2.0, at about 8 µs a query.

| Rewritten from | Hours | Mean | Worst | Most recent spectra | Merging |
|---|---|---|---|---|---|
| 1/400 | 2 | 1.028 | 1.070 | 50,000 | 1.9% of a core |
| **1/1,000** | 1 | 1.032 | 1.045 | 40,000 | 2.0%, and 2.5% in the long run |

The first run's samples went down to 0.97, so its worst is partly noise. The scan of 40,000 rows alone takes 0.22 µs a query, which would be about 5% of a kernel twice as quick.
We did not time the policy and the order of the search apart.

## What it costs

A lab of 20 million writes its 3.5 GB of index about every 45 minutes, and not every eight hours. That is 110 GB a day at the main job's rate of deposits.

## A wrong guess

**"The kernel finishes every query."** It passes over one that has no candidate in the sheets, so the first version lost the hits that such a query had in the rows.
A comparison with the old scan found that before it was committed, and `a_long_frame_is_exact_where_only_the_rows_have_some_charges` now has the case.
