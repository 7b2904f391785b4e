# What the fixes cost

Each [bug's page](bugs) has its own cost. These runs measure them together, by turns on an otherwise idle virtual machine of 32 cores, with 200 labs. Three runs prove little.

## Under an ordinary load

Up to b6419d2, the fixes added 7% to the messages: 31,705 a second, against 29,642 at 8bd944f. The CPU, the waits and the share of good batches did not change.
At 427 batches a second, which was the peak of both, 8bd944f was 99.41% good and 1274218 was 99.27% good, in one run each.

## At twice the peak

The command was `scripts/overload hundreds 2P --seconds 30 --peak 427`, on builds without link-time optimisation. The goal is 384 good batches a second. No checked answer was wrong.

| Sitting | Code | Good batches a second | Partial answers | Good in the worst second |
|---|---|---|---|---|
| 1 | 8bd944f | 436, 474, 456 | 0.9, 0.7, 0.4% | 29, 47, 46% |
| 1 | 1274218, with the first rules for [trials of a cut](bugs/D3-refusals-outlast-the-fault.md) | 408, 392, **362** | 3.7, 4.5, 5.0% | 2, 4, 2% |
| 2 | 65cb000, which puts off a trial while the delay creeps back | **334**, 449, **374** | 5.5, 0.4, 0.8% | 2, 44, 30% |
| 2 | A draft that also puts it off under a flood | 422, 422, 403 | 0.6, 0.2, 0.8% | 30, 44, 29% |

The figures in bold miss the goal. In the first run of 65cb000, one second had only 10% refused and 84% partial, which is what a failed trial looks like. Its two misses also had the most CPU taken by the host, about 1%.
The rule that is in force differs from the draft in that it judges an idle mesh by its mean delay, so that one ripple does not count.
