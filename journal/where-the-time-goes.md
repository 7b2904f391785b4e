# Where the time goes

## The question

A report gave a batch's whole wait and each machine's busy share, and nothing between. So we could not say whether a late batch had waited for its first wave, for most labs, or for the last few, nor what the last machines were doing.
One machine cannot answer that for dense labs, since its labs all share one processor and one host. So we ask it of real machines: first of eight, which are filled and loaded as at full size, and then of the full size.

## How it is measured

Gateways and aggregators time [the phases of each search](../docs/reference/metrics.md#where-the-time-goes), and a benchmark's `time_spent` joins those with each machine's `/proc/stat`.
We chose histograms in the nodes over a trace of sampled batches. They need no change on the wire and no agreeing clocks, and an operator gets them too. What they cannot show is whether one batch's phases were slow together.
