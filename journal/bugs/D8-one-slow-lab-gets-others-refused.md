# D8: asking one slow lab by name gets others refused (still open)

## How it showed

A researcher who asked only one slow lab, as `--require-complete` does, got a fifth of the others' batches refused.

## Cause

Only labs that were asked lately count towards the backlog, so that one lab can pass for the whole mesh.

## What was tried

Commit 1957624, which is in the history and was never in force, has an attempt at this bug and those that share its cause. [D2's page](D2-cut-outlives-its-cause.md#what-was-tried) says why it was not kept.

## Tests

These are expected to fail: `probes/one_slow_lab_gets_everybody_refused.py`.
