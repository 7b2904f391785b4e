# The first mesh on a real network

[The evaluation](../docs/evaluation/real-network.md) has the figures: 53% good on really delayed packets, against 100% on the simulator.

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

We did not trace why the estimate falls. Our guess is that BBR keeps the best rate of its last ten round trips, and that a frame every 40 ms gives it
few good samples. It then rises by a quarter every eight round trips at most, and once the leaf sheds, less is offered by which it could rise.

For the last two tests we replaced calls to the C library at load time, so the binary was the same. The restart sets `TCP_CONGESTION` to `reno`
and back to `bbr` before a write, if `TCP_CC_INFO` shows a pacing gain below start-up's.

## What is not done

Nothing in the nodes has changed, and the simulator has no profile for this yet.

- **Restarting BBR is no cure as it stands.** A connection that never leaves start-up does not yield to others, and we have not tried it on a link that is
  really thin, or at the 128 Mbit/s that a lab gets of the full load. Restarting only when data lies unsent while the round trip has not grown would be the first thing to try.
- **The leaf cannot tell a slow lab from its own kernel's pacing.** It could, by the socket's count of unsent bytes. Whether these delays would
  have fitted in the second without any shedding, we do not know.
- **The last 2%** are late answers and the farthest region. The gateway keeps 70 ms for the answer's way back, and a lost packet there can cost 200.
- **The simulator** should then get a profile whose connections are paced like these.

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
