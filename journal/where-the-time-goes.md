# Where the time goes

## The question

A report gave a batch's whole wait and each machine's busy share, and nothing between. So we could not say whether a late batch had waited for its first wave, for most labs, or for the last few, nor what the last machines were doing.
One machine cannot answer that for dense labs, since its labs all share one processor and one host. So we ask it of real machines: first of eight, which are filled and loaded as at full size, and then of the full size.

## How it is measured

Gateways and aggregators time [the phases of each search](../docs/reference/metrics.md#where-the-time-goes), and a benchmark's `time_spent` joins those with each machine's `/proc/stat`.
We chose histograms in the nodes over a trace of sampled batches. They need no change on the wire and no agreeing clocks, and an operator gets them too. What they cannot show is whether one batch's phases were slow together.

## Eight machines, before the speed work

At 314a2ac1, once: 8 virtual Zen 5 machines of 8 cores, 62 labs with 1.24 billion spectra, and 400 batches a second for 20 s a step. A floor of 0.26 stood in for the thresholds of 2,000 labs. Of 613 spectra checked, none was wrong.

```sh
spectramesh bench scale ... --labs 62 --seed 2801 --min-score 0.26 --steps 400:100:20,400:150:20,400:200:20
```

| Mean batch | 100 | 150 | 200 |
|---|---|---|---|
| Good, and refused | 99.9%, 0% | 87.2%, 8.8% | 29.5%, 66.8% |
| Wait, median and 99th percentile, ms | 619, 833 | 717, 968 | 698, 970 |
| The first wave is over, mean ms | 144 | 166 | 162 |
| Half of the labs have replied | 465 | 541 | 510 |
| Nine tenths have | 597 | 684 | 694 |
| All have | 603 | 695 | 716 |
| A leaf has a request for, and of that until its tick | 112, 27 | 146, 32 | 139, 30 |
| The quicker half of the machines: computing, in Linux, stolen, idle | 38, 10, 2, 50% | 52, 12, 3, 33% | 28, 9, 2, 61% |
| The last machine | 36, 14, 18, 33% | 50, 13, 15, 22% | 26, 12, 50, 12% |
| A lab's CPU for a query, µs | 8.9 | 8.8 | 9 |

No machine waited for its disk. The last machine of each step was the one that lost most to its host, and had no more work than the others.
So there were two things to do. Machines were busy, which calls for a cheaper query. And two starved machines had the gateways refuse two thirds of the last step while the others were 61% idle.

## Machines that differ

`bench scale` deals labs out by the times that `bench machine` prints. With times from 7.5 to 10.5, the busiest of 256 machines has over 1.15 times the mean load without them, and under 1.03 with them, by the packing's own model.

We first meant `bench scale` to time the machines and pass the list around by itself. But every machine must work out the very same plan, also when a mesh is resumed, and one that has heard one time fewer does not. A flag needs no agreement.
`bench lab --threads` could have given the time, but took 87 s on busy cores, most of it to check answers.

## Eight machines, old and new by turns

The question is how busy real machines are with their true share of the target, now that a query is cheaper, and whether cores that sleep less lose less to their hosts. One machine cannot say, since the stolen time comes from the hosts.
Two meshes of eight machines run at once, one with 0.4.0 and one with the new code, and then swap.
