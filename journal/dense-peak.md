# What limits a mesh of dense labs

## The problem

With 128 labs at full density we wanted 1.5 times the peak of 0.4.0, and [had about 1.2](families.md#in-a-mesh). There were two leads.
Gateways refused batches while none was late, so admission might set the limit. And real frames are far smaller than those on which the kernel was tuned, so a fixed cost for each might dominate.

**Nothing here made the mesh quicker,** and [the release's own runs](results-0.5.md) gave only 1.07. The second lead is ruled out, and the first is only partly traced.

## Where the time goes

This is a quarter of that mesh at 141b03b0: 32 labs of 20 million in a slice of 0.05, in two regions 250 ms apart, on seven cores of a virtual Zen 5 whose other cores were very busy.
Each rate ran once for 8 s, and no checked answer was wrong. A first wave has only four labs there, so thresholds are weaker than among 128.

| Batches a second | 110 | 140 | 170 |
|---|---|---|---|
| Good, and refused | 100%, 0% | 82.6%, 16.3% | 69.8%, 29.3% |
| Wait, median and 99th percentile, ms | 604, 831 | 665, 952 | 694, 952 |
| The cores' busy share | 78% | 82% | 83% |
| Cores of the labs, and of all tiers | 4.05, 1.10 | 4.36, 1.19 | 4.30, 1.21 |
| Frames to labs a second | 739 | 601 | 553 |
| All labs' CPU for an admitted spectrum, µs | 369 | 372 | 358 |

A first step at 80, just after the start, had only 94.8% good.

- **The kernel has 79% of a lab's samples** at 110 a second. The scan of rows has 4%, and Linux 4%. The other 13% are mostly the sorting, copying and checking of hits.
- **A frame's fixed cost is small.** A fifth fewer frames changed a spectrum's cost by 3% at most.
- **Gateways refuse while a sixth of the cores idle, but not early.** The 99th percentile is then at the cut-off, and 1% of the batches lack a healthy lab. Even a mesh that could use every core would gain only a fifth.
  We did not find out why requests queue beside idle cores.

The whole mesh, on 30 cores of a Zen 3 at 80 batches a second, was 57, 65, 68 and 67% busy in four runs. Its labs took 14.1 to 16.9 µs a query and 14.4 to 17.3 cores, and all tiers 2.3 to 2.8.
All batches were good, with a median of 574 to 599 ms. In a fifth run the host took 21%, and 44% were good. At the median cost, **1.5 times 84 a second needs over 100% of those cores.**

## The kernel on a mesh's own frames

`crates/index/examples/race.rs`, in "Race prefetches and sizes of frames on a dense mesh's labs", gives the same frames to twelve of those labs in turn, on one core of the Zen 5.
Seven queries in eight have the threshold and bars of sixteen other labs, and the eighth has none. A query takes 7.1 to 7.8 µs in frames of 400. Each share is the median of 17 rounds, and good to about 0.04. The hits had equal checksums.

| Variant | Share of the time |
|---|---|
| Frames of 100, 800 and 1,600 | 1.17, 0.92, 0.89 |
| A group's dense columns are asked for again four groups ahead, or all before the round | 1.02, 1.00 |
| The label of the contest after the next is asked for again | 0.99 |
| The next group of a contest is asked for early | 1.04 |
| Five queries under way, or three, and not eight | 1.00, 1.08 |
| Always the first-level hint | 1.02 and 0.97, in two runs |
| No pages are touched | 1.12 |

`perf` had put about 8% of the kernel's time on the first reads of dense columns and labels. Asking for them again gained nothing, as in [the earlier attempts](pacing.md).
Frames of 800 would take ticks of 80 ms at the peak. We did not try those in a mesh, whose deadline has little room for them.

## The trial that was lost

"Try switches for admission, ticks and waves among dense labs" has a switch for each of these: admission at twice the delay, longer ticks, each lab's own ticks, a wave of eight, a wave that ends at three quarters,
a job that stays on its first thread, more threads, and no hurrying. Its script also tries longer time slices. **None of them was measured.** All six runs ended at their time limit in the second step.

The cause was the check. With `--load-cores 2`, the oracle had two threads for its sweep of 128 million precursors, and took over two minutes after each step. That is also why the earlier comparison got only four steps in 270 s.
It now has a thread for each core. We had tried the script only on a mesh of 16,000 spectra.

## What is left

- Those switches, of which admission and the ticks promise most.
- A gateway may hurry 1,000 spectra a second after any calm, so eight gateways hurry nearly all of this mesh's peak for a moment, at up to twice the cost. That may start a quota in a step's warm-up. We saw about 40 hurried batches in each step, and did not trace their effect.
