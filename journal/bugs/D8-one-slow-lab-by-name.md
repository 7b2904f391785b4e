# D8: asking one slow lab by name got others' batches refused

## How it showed

On a quiet mesh, one researcher asked the one slow lab by name, as `--require-complete` does. A fifth of the others' batches were refused.

## Cause

A gateway refuses when a fifth of the labs are behind, but it counted only the labs that had been asked in the last second. The slow one was all of them.

## Fix

A gateway counts all the labs that its aggregators offer. Those that nobody has asked are idle.

## Tests

`asking_one_slow_lab_by_name_gets_nobody_refused` failed before. The probe is `probes/one_slow_lab_gets_everybody_refused.py`.

## Cost

An overload of under a fifth of the labs is always left to their leaves, even if the others are down.
