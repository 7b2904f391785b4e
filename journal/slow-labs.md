# Slow labs: who sheds, and what

The commands are those of `scripts/slow-labs` at 76c8faa. Each figure is one run, on a machine of 32 cores unless it says otherwise, and no answer was wrong in any.
[The design](../docs/design/slow-labs.md) has the final figures.

## The problem

Version 0.1 cut off a stalled lab, but not a slow one. With 3 labs of 48 held to one core, it refused 71% of everybody's batches while the machine stood
idle, because admission steered by the time of 99% of the labs. Steering by 90% had failed too ([admission.md](admission.md)): a lab that serves its
queue oldest first misses *every* batch once it is a little too slow.

## Three designs

45 labs of 100,000 spectra and 3 of 12 million, the three on one core, at 400 batches a second for 20 to 22 s. Undisturbed, the median wait was 560 ms.
All three designs are in cee2bcb, as `--set all.slow_labs=...`, and none refused a batch.

| A leaf | Each slow lab is covered | Given one slow lab, so is another | Good | Median wait |
|---|---|---|---|---|
| `time_out`: sends everything, and waits a fifth of the time left once two thirds of its labs are in (after Vespa) | 2.3% | 55% | 1.3% | 632 ms |
| `at_random`: sends what the lab can serve, and other batches to each lab | 20.0% | 3.5% | 0.7% | 573 ms |
| **`by_priority`: the same, but the same batches to every lab** (after DAGOR) | about 19% | **95%** | 3 to 24% a second | 572 ms |

The time-out protects the others, but the slow lab's core goes to work that nobody waits for. Shedding at random serves as much as shedding by priority,
and leaves almost no batch complete. The third run went on for 8 s after the labs had their cores back. That raises its 95% a little, and its 19% is worked
out for the slow part. The kernel was half as fast then as it is now.

**The leaf sheds, and not the lab,** as it would in DAGOR. A lab cannot refuse a frame that has already filled its link, and waking it costs as much as dozens of
searches. The leaf sees both kinds of slowness as one: late replies. The lab only hears the counts, for its metrics.

**A priority must favour a retry.** At first `--require-complete` had not finished after 35 s, when the run ended: its researcher counted as heavy, and each try
at a lab that served 15% had a smaller chance still. A batch for a few labs now ranks higher, by up to 16 times. 20,000 spectra then took 26 s.

## Two hundred slow labs need the time-out after all

With a tenth of 2,000 labs slow, shedding alone left the median wait at the cut-off. Each lab's estimate overshoots now and then, and a lab that gets its CPU in
slices is late however little it is sent. Among 200, one is late for every batch. Undisturbed, the median was 657 to 661 ms.

| Change | A quarter of the CPU | A quarter of the link |
|---|---|---|
| The leaf times out labs that it has seen late often (cee2bcb) | 955 ms, 21% refused | 938 ms, 4% refused |
| The gateway marks very slow labs when there are many, for any leaf; and refuses by the median lab's time (a7f8ed4) | 946 ms, none refused | **702 ms, none refused** |
| Labs that keep stalling count as slow, and a shed lab no longer keeps a stalled one from being hedged (a6348f1) | 800 ms, 9% refused, on a disturbed machine | 700 ms, 0.1% refused |

We guessed twice at what the batches were waiting for, and then printed it: labs that stalled again and again, and so were never reported `overloaded`.
A few slow labs are still waited for in full, since the time-out would cost them much of the little that they serve.

## Shedding broke admission

At twice the peak on 8 cores, 200 labs first gave 29 good batches a second, against a peak of about 80. Leaves kept the batches quick by shedding, so gateways let
more in, and on a full machine some lab was missing from nearly every batch.

The gateway needed a sign that tells a full mesh from a few slow labs. We logged how long labs took over a frame, with shedding and admission off:

| Batches a second | Machine busy | Good | The median lab | The 90th percentile |
|---|---|---|---|---|
| 60 | 62% | 100% | 1 ms | 6 ms |
| 80 | 74% | 100% | 2 ms | 17 ms |
| 90 | 97% | 13% | **155 ms** | 459 ms |

A full machine delays *most* labs. But a full-size lab takes tens of milliseconds over a frame when all is well, so a lab reports only whether the frame waited 30 ms
before it was read. Gateways steer by the share of labs that say so, shed the batch or miss it.

**The sign alone gave 5 good batches a second.** The old controller rose as fast as it fell, and added a batch a second, so it settled beyond the edge that the
table shows. One that falls fast and creeps near the last trouble (f246b82) gave 89. With 15 ms in place of 30 it gave 88, so we kept the value that is safer on real networks.

**Then it crept too slowly.** In a run of 180 s at twice the peak, one hiccup held the limit low for most of a minute. On a disturbed machine, 2,000 labs with no slow one
among them refused 26% for 20 s, perhaps for the same reason. The limit now also rises by up to 12% a second while the labs have no queues. The next section times that last change.

## Timed again, with the quicker recovery

These are single runs on a quiet machine, and no answer was wrong. The two commits ran on different machines and differ in more than the limit, so a gain
cannot be credited to that change alone.

| Command | Before (a6348f1) | After (1c20e29) |
|---|---|---|
| `thousands 400`, no lab slowed | 26% refused in 20 s, on a disturbed machine | None refused in 30 s, 99.53% good, median wait 668 ms |
| `thousands 400 180 --slow-cpu 0.25` | 9.0% refused, all other labs covered in 91.0%, 800 ms, on a disturbed machine | **2.5% refused, all other labs covered in 94.5%, 800 ms** |
| `overload 2500 180` | 178 good a second | **196 good a second** |
| `overload 500 180` | 225 good a second | 286 good a second |
| The highest rate that passed a short run | 230 | 240, all good for 20 s. No higher rate was tried |

Both misses remain. The run with slow CPUs misses all three goals: 1% refused, 99% covered, and a median wait within 15%, where it rose by 20%. So the disturbed
machine was not the whole cause. The slow labs were covered in 17% of the batches. The peak is still unknown and may be near 286 or above,
so these runs do not prove that twice the load keeps 90% of it.

## What is left

- **Ten times the load** gave 196 good batches a second, which is 69% of the 286 at twice the load. Gateways read the bodies of the 2,300 batches a second that they refuse, on the mesh's own cores.
- **With 200 labs short of CPU,** the median wait rises by 20%, gateways refuse 2.5% of the batches, and another 3% lack one of the other labs. We have not found out why.
- **Labs that share a core do not share it evenly.** Each of the three was covered in 32% of the batches on average, and all three in 25%. Waking no more threads than a lab has cores
  (a6348f1) raised the chance of coinciding from 0.79 to 0.85, in one run each.
- A lab serves its own backlog oldest first. Ordering it by priority was not needed: a stop of 250 ms at 70% of the peak is over before shedding begins.
