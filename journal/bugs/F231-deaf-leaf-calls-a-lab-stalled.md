# F231: a leaf that turns deaf gets a healthy lab called `stalled`

This bug is open. It is in 8bd944f too.

## How it showed

In [the promise check](../promise-check.md), seed 5811, a leaf stopped hearing anything and could still send. Two batches that it held came back 0.44 s later, each with a lab `stalled` whose nodes were all running.
The twin leaf was healthy, and half of their time was left.

On an idle mesh, a leaf turned deaf during a search that takes 2.4 s. Each time, the answer lacked one of its labs, with 17 s of 20 left.

## Cause

This is from reading the code. The leaf reports a silent lab as late, and its parent asks the twin. When the leaf calls the lab stalled, at most 250 ms later, the parent takes it that the lab
"has had its chance on the other path" (`handle_failures` in `search/relay/hedging.rs`). It gives the lab up, although the twin still hears from it. So a hedge that takes longer than that is of no use.

## Fix

None has been tried yet. The parent could wait until the twin, too, has called the lab late.

## Tests

`probes/deaf_leaf_calls_healthy_lab_stalled.py` is expected to fail.
