# Ticks, naps and fan-out: the cost of waking up

## The problem

At 2,000 labs and 400 batches a second, a frame for each batch and lab is 800,000 frames a second.
Between two warm processes a frame costs about 11 µs. With 500 lab processes we measured 60 µs at the
lab and 30 at the leaf, because each wakes on cold caches, and at 2,000 it was about twice that.

## Ticks

A leaf sends its labs one frame a tick, with every ask that has gathered. An idle leaf sends at once,
and first waves, retries and short deadlines have ticks a quarter as long. All of a leaf's labs share
the tick: with a timer each, every batch would wait a whole tick for the unluckiest lab. Long ticks have [since become each lab's own](cold-frames.md#ticks).

2,000 labs of 20,000 spectra, 100 batches/s of mean 10, 20 s on a quiet 32-core machine, at 3f22ccb:

| | Frames to labs | Labs' cores | Leaves' cores |
|---|---|---|---|
| No ticks (`tick_ms=0`) | 176,000/s | 16.2 | 10.5 |
| **Ticks of 80 ms** | 27,000/s | 7.3 | 5.2 |

## That was not enough

At 400 batches/s the same commit had 42% good, with the machine 90% busy.

**A wrong guess:** that still fewer frames to labs would do it. Ticks of 120 ms gave 43%. The leaves
took 8.9 cores, half a lab's cost for each pair. They woke about a thousand times a second each: for
every frame from above, every reply from below, and every timer of the simulated network.

| Change | Evidence |
|---|---|
| **Naps:** an aggregator wakes at most every 2 to 4 ms (892626c) | 1,000 labs at 300/s on 16 cores: 10.1 cores without, 8.4 with 5 ms naps, and 48 ms more wait |
| **Fewer, larger leaves:** fan-out 128 for over 1,000 labs on a machine | Leaves' cores: 8.9 at 32, 7.5 at 64, 5.7 at 128 with longer ticks too. 256 was no better |
| mimalloc, and fewer allocations for each ask (3aa1e52) | The system's allocator took a tenth of a profile; not timed alone |
| One reply up for each ask ([waves.md](waves.md)) | |

We did not try a third tier. Each tier adds a round trip and ten hits a spectrum from every node, and
the measurements all pointed to a flatter tree.

## First waves share frames

Each first wave went to the next labs in turn, so nearly each cost a frame of its own at each of its labs. Since 3ec9004 a gateway keeps the same labs for 250 ms, and the last short
tick falls on the ordinary one. A leaf also splits its requests among its labs only at the tick, so that it fetches a lab's state from memory once.
With thin labs that gave 14% fewer frames and took 10% off the leaves. It added 10 to 17 ms to the median wait.

## Sharing a machine fairly is the wrong kind of fair

With a thousand runnable labs, gateways waited so long for a core that they missed their own
deadlines, and the simulated network ran late. Those nodes would have machines of their own, so `up`
lowers the labs' priority (fe590c1, e7b520b), though [at first too far](overload.md#the-labs-gave-way-to-everybody).

Among labs, equal shares put a burst's whole backlog on the largest. A lab whose frames have waited
45 ms now takes three threads (6588d60). At 270 batches/s on 16 busy cores that gave 100% good against
76% with one thread. That was one run each, and a later run with three threads had 80%, so the size of
this gain is not known.
