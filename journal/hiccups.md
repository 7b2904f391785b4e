# Hiccups: what ends a run is not its load

## The problem

On a machine whose host took 6 to 14% of its time, `--find-max` ended at 45 to 60% busy. Rates that
were 100% good for 8 s were 36 to 96% good for 30 s. A run of 180 s may lose 1.8 s of batches, and one
hiccup cost more than that.

To see it at will, we stopped all 200 labs (of 100,000 spectra) for a moment, twice in 24 s, on a machine
that was 70 to 75% busy. A stop of 0.2 s spoilt two seconds, and then batches were refused for another
eight. A profile in steps of 0.2 s showed two loops.

1. **Late first waves.** After 250 ms a second wave went out with whatever had come, which was nothing.
   Without thresholds, exact scoring took 5 cores in place of 2. The machine was now full, so the next
   first waves were late too. That lasted until the gateways halved their limits.
2. **A slow way back.** A limit that had once met the capacity rose by about a tenth a second, so as not
   to swing ([admission.md](admission.md)). The spectra in flight at a gateway vary so much that it refuses
   some until its limit is half as much again as their mean.

## What we tried

Good share over the 24 s; each figure is one run. The machine changed speed between the two columns.

| | 480 batches/s, stops of 0.2 s | 540/s, 0.25 s |
|---|---|---|
| Before (87e4263) | 81.6%, 72.6% | 74.6% |
| A: a lab reads its whole backlog, and searches the first waves in it first (7c9c783) | 71.3% | |
| A, and B: the less a limit refuses, the faster it rises (602aa36) | 79.1% | |
| A, B, and C: a second wave waits up to 500 ms for a quarter of a large first wave (15b7fd7) | 82.6% | 79.9%, 80.0% |
| **B and C** (f0ce91f) | | **88.4%, 85.1%** |

**A was the obvious cure, and it did harm.** Thresholds were still missing two seconds after the stop. Our
reading is that a first wave waits for a core, and not behind other work in its lab. Merged backlogs are
large enough to be given to three threads a lab, which lengthens the queue for cores. When a run of 2,000 labs later
failed, we suspected that A had helped there. [Taking turns](performance-0.1.md#2000-labs-on-one-machine) showed no difference.

**C avoids the problem.** If most of a first wave is late, the batch is probably lost anyway. Holding it
back lightens the load just when that is needed. A wave of under 8 labs is exempt, since one stalled lab
would look like a busy mesh.

**B is safe for the reason that it is needed.** A higher limit can add no more load than is being refused.
At twice the capacity, half is refused and the limit moves about as slowly as before.

## What it costs elsewhere

Nothing that we could see. At 340 batches/s on a calm machine, four alternating runs of 60 s each, the
code before and with all three changes gave 99.98 to 100% good on 17.6 to 19.5 cores. We did not meet a
disturbed machine again to time the gain on one.

## A hiccup of our own

At 2,000 labs, one run had 97.5% good, and we blamed a slower processor. Two commits then took turns and both passed, which seemed to
settle it. But on another machine three runs gave 97.0 to 97.4% with nothing taken by the host, and all three went bad between their
43rd and 46th second. Smaller dips came one and two minutes later.

A lab saved its log of who searched a minute after the first search. One batch reaches every lab, so 2,000 of them started a thread and
wrote a file at the same moment. The kernel's share of the machine rose from 13% to 37%. Each lab now has its own moment in the minute
(d69c600), and three runs had 99.96 to 99.97%. We should have looked at *when* a run fails before asking on which machine.

## What is left

A stop of a quarter of a second still spoils between one and two seconds, so one or two of them end a run
near the peak. The backlog drains only as fast as there is idle time, and it is served oldest first, so
every batch of that time is late by the whole of it. Serving the newest first when behind would give up the
batches that are lost anyway. That needs all labs to give up the same ones, and was not built.
