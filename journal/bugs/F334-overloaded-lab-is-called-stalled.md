# F334: an overloaded lab is called `stalled` when one leaf stops hearing it

This is what the fix of [F231](F231-deaf-leaf-calls-a-lab-stalled.md) left. It is open.

## How it showed

[The promise check](../promise-check.md) saw one such answer, in seed 6802. It was then staged with a lab on a thin link, which was shed from half of the batches.
When one leaf stopped hearing it, 219 batches called it `stalled`, which is those of about 2 s. The lab was running, and its link to the other leaf was whole. No hit was wrong.

## Cause

It was not traced. By reading, a parent takes one leaf's verdict if the twin has shed the request, or if no hedge was sent (`handle_failures` in `relay/hedging.rs`).

## What was tried

No fix yet. The twin's `overloaded` cannot simply win, since a leaf also sheds for a lab that has really stopped.

## Tests

`probes/overloaded_lab_is_called_stalled.py` is expected to fail.
