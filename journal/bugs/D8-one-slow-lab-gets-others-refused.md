# D8: asking one slow lab by name got others refused

## How it showed

A researcher who asked only one slow lab, as `--require-complete` does, got a fifth of the others' batches refused.

## Cause

A gateway refuses when a fifth of the labs are behind, but it counted only the labs that had been asked in the last second. The slow one was all of them.

## Fix

A gateway also counts, as idle, the labs that are up and that nobody has asked. It counts them once for each aggregator in use, as it does the others.

## Tests

`asking_a_few_slow_labs_by_name_gets_nobody_refused`, in the simulation. The probe is `probes/one_slow_lab_gets_everybody_refused.py`.

## Cost

A flood that asks for under a fifth of the labs is never refused. Their leaves shed it.

## Review

A flood of all labs is still refused, also with half the regionals stopped. But while a gateway uses only one regional of a pair, it counts the other's labs as idle. So the share of the labs under which a
flood is shed and not refused lies between one and two fifths. In simulation, a flood of 8 labs of 24 was not refused, and one of 16 of 64 was.
