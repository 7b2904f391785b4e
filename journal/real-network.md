# A mesh on a real network

[The evaluation](../docs/evaluation/real-network.md) has the figures: 53% good on really delayed packets at first, against 100% on the simulator, and now 99.8%.

## The problem

Every figure rested on a simulator that takes congestion control to be ideal. One real link had shown a tail 70 to 330 ms longer, so we
expected a few percent of late batches. The benchmark could not tell, because a lab shared a machine with its leaves, and a researcher with their gateway.

## Finding the cause

| Guess | Test | Result |
|---|---|---|
| The machines are too busy. On 64 of them the median was 57% busy, and the most 80% | Twice the machines | Wrong. 63% good in 20 s became 53% in 60 s, with 78% in its first 20 |
| | Which machines' labs were missed | Seldom the busiest, and mostly those of regions with long round trips inside them |
| BBR stops for 200 ms every 10 s to measure the round trip | `ss -ti` on every machine | Mostly wrong. About 1% of connections were doing that, and they were 6 of the 122 that held data back in the first 100 s |
| BBR's estimate of the rate falls too low | The same | 110 of those 122 were in its steady phase, some paced at 3 Mbit/s. On 64 machines we saw 1 Mbit/s |
| | CUBIC in its place | 91% to 96% good at a mean of 10, but 40% at 15, as 0.1% loss lets one expect |
| | Restart BBR whenever it has left start-up | 98% and 97%, and no batch failed for an `overloaded` lab |

The first seconds of a run were 98% good, and it grew worse as connections left start-up. A trial of ten seconds would have missed the fault.

For the last two tests we replaced calls to the C library at load time, so the binary was the same.

### Why the estimate falls

We had guessed that it sinks because a frame every 40 ms gives BBR few good samples. It does not sink; it drops at once. We read the kernel's state every 2 ms on eight
connections of 5 Mbit/s across 40 ms. In 45 s the estimate fell by over 40% between two readings 43 times, once from 15.8 to 2.8 Mbit/s.
In 42 of those, the latest sample was one that the kernel had not marked as limited by the application.

BBR ignores marked samples that are below its estimate, so that stands for seconds. But the mark lasts only until the first acknowledgement, and the end of a frame
that leaves later has none. That one sample then replaces an estimate which is over ten round trips old. The slower pacing
makes more frames outlast a round trip. Even a good estimate is only about a frame for each round trip, so that every frame takes most of one to leave.

## The options

A sender that never fills its link cannot measure it, so no better estimate is to be had. We looked for a way to do without one.
Frames of uneven size left every 40 ms, with 0.1% loss each way. The figures are the median and the 99th percentile until the reply, in milliseconds, from one run or two.

| Option | 5 Mbit/s, 40 ms | 128 Mbit/s, 40 ms | 16 Mbit/s, 250 ms |
|---|---|---|---|
| BBR as it is | 48-49, 167-197 | 88, 238 | 260, 684 |
| CUBIC | 41, 122 | Not carried | |
| Restart BBR once it has left start-up | 44, 86 | 49, 125 | |
| Restart it at each frame, if nothing is unsent | 41, 81 | 57, 138 | 254, 515 |
| The same, once a second | 42, 82 | 51, 126 | 254, 515 |
| **Restart it every two round trips** | 41, 81-82 | 55, 112 | 253, 515 |

All restarts do about equally well. One that comes before BBR has left start-up keeps the window, needs no look at BBR's own state, and
also puts off its pause to measure the round trip. These variants were a few lines in a test program, and are not kept. We did not build a congestion
control of our own over QUIC, which costs [2.5 times the CPU](transport.md), nor padding, which would fill the link to measure it.

### A link that is really thin

Start-up does not yield, so we put a connection through 20 Mbit/s and 40 ms, with a buffer of 10 ms. These are the packets that the link dropped.

| Variant | 8 Mbit/s offered | 15 | 12, beside a CUBIC download | 40, beside one |
|---|---|---|---|---|
| BBR as it is | 1.2-2.3% | 0.4-7.9% | 0.4-9.3% | 2.6-2.8% |
| Restart every two round trips | | 43% | 38% | 37% |
| The same, only if nothing is unsent | | 47% | 38% | 27% |
| The same, and not for 1 s after heavy loss | | 32% | 24% | 7% |
| Restart, with pauses of 1 to 64 s on a full path (0938926) | 4-16% | 15-30% | 1-12% | 2.8% |
| **The same, with pacing capped during a pause (046a403)** | 0.2% | 0.6-0.8% | 0.4-0.5% | 2.7-3.6% |

The middle three rows are single runs of the test program, and the others are of `examples/link.rs`, mostly three to six runs each. In the last row the download kept its share, at 5.6 to 6.3 Mbit/s
against 4.1 to 6.1. With a buffer of 100 ms, it kept 6.5 to 8.0 against 5.6 to 7.1 when we offered 40. When we offered 12, more than our half, our own 99th percentile was 191, 238 and once 1,341 ms,
against 349 and 575 with plain BBR.

- **Wrong guess: "If nothing is unsent, the link has room."** A burst that loses a third of its packets is still gone before the next.
- **Wrong guess: "Left alone, BBR will leave start-up."** It did in our test program, whose frames vary, and we nearly stopped there. With even frames it stayed for over 10 s, at six times
  the link's rate, because it heeds neither loss nor marked samples there. Two connections of four at 15 Mbit/s stopped carrying after 30 s. Plain BBR has the same fault when it starts.
  The cap is a quarter above BBR's own estimate, and follows it.

In the mesh, at most 34 of 111,000 sockets were capped at any look, so the busy machines were seldom taken for full paths.
Off loopback this costs four system calls in 100 ms for a connection that sends. On loopback none is made, and we did not time the one branch that is left.

## The tail

Before the fix, with BBR restarted from outside, 2% had failed. We blamed lost packets at the end of a burst, and the 200 ms that Linux then waits.
That was mostly wrong. With restarts that come before BBR leaves start-up, 0.2% failed, although those were other machines on another day. We traced all of these on 64 machines.

| Cause | Evidence | Done |
|---|---|---|
| Large batches on connections that had carried only small ones | 19 of 25 failures that we read had over 50 spectra and fell in the first 16 s. An upload of 460 KB took 2.3 round trips more than a small one, and one far region's reply never came in time | Nothing. It passes as windows grow |
| A lab that has just stalled in a far region | Its regional gave it up after 420 to 520 ms | Nothing. The simulator has the same |
| A lost last packet between nodes | The next frame exposes it. `TCP_RTO_MIN_US` of 20 ms tripled the retransmissions of small frames, and raised their 99.9th percentile from 119 to 160 ms | Left at 200 ms |
| A lost last packet to or from a client | Two or three of 59 failures. 50 ms there would cut the 99.9th percentile of a lone packet from 283 to 135 ms | Left, as too small a gain for a setting that needs Linux 6.15 |
| Slow start after a rest | BBR has none. A client with CUBIC has, and needs 255 ms for a full batch in place of 105 | Nothing. It is the client's kernel |

A gateway skips the first wave if an upload has left it under 800 ms. The far regions' replies then have no thresholds and are large, which costs more than it saves:
such batches took 700 to 740 ms for their one wave. We have not changed that.

## The simulator

With the fix, one link [behaves as `global` says](../docs/design/wan.md#against-a-real-network), so the profile needed no pacing between nodes, as we had expected it would.
`measured` adds what the traces showed: slow start, the researcher's own link, and the longer round trips inside our far regions.
We set its two rates of pacing from the traced runs, and changed nothing after the run that it is compared with. It gave 99.75% against the real 99.83%, with waits about 30 ms too long.
Part of that may be the machines' own round trips, which come on top at every hop. A full batch on a new connection is a quarter too quick, and its test allows just that much.

This is that one link at 0938926, in milliseconds, beside what it gave before the fix:

| Round trip | Mbit/s | Real: p50, p90, p99 | Simulated | Real, before nodes restarted BBR |
|---|---|---|---|---|
| 40 ms | 16 | 43, 45, 86 | 44, 45, 84 | 67, 83, 313 |
| 40 ms | 40 | 43, 84, 88 | 45, 83, 85 | 72, 96, 291 |
| 40 ms | 128 | 50-52, 90-93, 103-107 | 49, 87-88, 90-94 | 51-82, 92-111, 155-311 |
| 250 ms | 16 | 255, 433, 514 | 255, 463, 528 | 263, 502, 717 |
| 250 ms | 40 | 343, 507, 523 | 342, 504, 569 | 404, 528, 837 |
| 250 ms | 128 | 473, 547, **991** | 469-470, 512, 636-706 | 482, 677, 1,183 |

## What is not done

- **A full batch on a new connection takes 0.6 s for the way alone,** at 40 ms. The load shares connections among researchers, so it seldom pays that. Requests
  take 2.6 KB for a spectrum, and a more compact form or a larger first window would help. We tried neither.
- **The full size has not run on a real network,** nor on `measured`.
- **Restarting was tried with BBR version 1 only.**

## Choices in the benchmark

- **A cut is declared, and made from outside.** The step says when, and each machine prints the times. The other way was to record every batch and give the
  times to the report afterwards, which needs no punctual operator but more code. Our cut began and ended within 2 s of the declared times, and inside them.
- **Only the labs of the region that is cut off are excused,** even for its own researchers. Their batches then show in the report that the cut took place.
- **A killed lab is back when its `/healthz` says so.** It rebuilds its index from the log, in 4 to 28 s on 8 idle cores at full size, so 5 s from its start could never
  be met. Only its own machine sees that moment, so researchers note each later batch, and the report judges those again.
  The rebuild shares its cores with seven other labs, so it [gives way to them](full-size-run.md#a-rebuild-beside-seven-busy-labs).
- **Labs are dealt out by memory first,** and then exchanged, also two for one, to even out the CPU. Memory leaves no room to give a machine with a regional
  fewer spectra, but it can have fewer and larger labs. By our model of a lab, the fullest and the busiest of 256 machines are then both 0.1% over the mean.
  That is a model: in the first full-size run, machines with the same duties differed far more.
- **A machine's traffic** was read from whichever interface had carried most, and that could change during a step. The first step on 64 machines
  therefore shows too little for some.
