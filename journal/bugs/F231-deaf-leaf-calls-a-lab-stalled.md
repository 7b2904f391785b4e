# F231: a leaf that turned deaf got a healthy lab called `stalled`

Found by the promise check.

It is in 8bd944f too.

## How it showed

In [the promise check](../promise-check.md), seed 5811, a leaf stopped hearing anything and could still send. Two batches that it held came back 0.44 s later, each with a lab `stalled` whose nodes were all running.
The twin leaf was healthy, and half of their time was left.

On an idle mesh, a leaf turned deaf during a search that takes 2.4 s. Each time, the answer lacked one of its labs, with 17 s of 20 left.

## Cause

The leaf reports a silent lab as late, and its parent asks the twin. When the leaf called the lab stalled, at most 250 ms later, the parent took it that the lab
had "had its chance on the other path" (`handle_failures` in `search/relay/hedging.rs`). It gave the lab up, although the twin still heard from it. So a hedge that took longer than that was of no use.

## Fix

One leaf's verdict now ends the other tries only if each of those leaves has itself called the lab late. Otherwise the parent waits for their outcomes.

The first attempt removed the shortcut altogether. That made every batch that meets a stopped lab wait for the second verdict, and the overload simulation
`a_slow_links_queue_drains_and_holds_up_no_other_lab` failed with it (a queue of 1.6 s, where 1 s is allowed). The fix that was kept changes nothing where both leaves miss the lab.

## Tests

`one_leafs_word_does_not_make_a_lab_stalled_while_another_hears_from_it` in `crates/search/tests/search/returning_node.rs` failed before the fix, and the test after it keeps the shortcut.
`checks/probes/coverage/deaf_leaf_calls_healthy_lab_stalled.py` shows it on real processes.

## Cost

If a lab has really stopped, and the twin has not yet called it late when the first leaf gives its verdict, those batches wait for the twin's verdict too. That is about 400 ms more when all three nodes of a lab stop at once.
Later batches already waited for that verdict, so the lab holds up no more batches than before.

A lab is still given up if one leaf is deaf and the lab is also silent towards the other for over 130 ms, which is a second fault.

## Review

By reading: the verdict of the last child that is awaited still takes the ordinary path, so no batch waits for nobody. Waiting longer can only add a lab to an answer. The probe passes.

An overloaded lab was still called `stalled` on one leaf's word, which was [F334](F334-overloaded-lab-is-called-stalled.md).
