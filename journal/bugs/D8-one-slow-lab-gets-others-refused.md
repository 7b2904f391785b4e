# D8: asking one slow lab by name got others refused

Found by the testers of 8bd944f.

## How it showed

A researcher who asked only one slow lab, as `--require-complete` does, got a fifth of the others' batches refused.

## Cause

A gateway refuses when a fifth of the labs are behind, but it counted only the labs that had been asked in the last second. The slow one was all of them.

## Fix

A gateway also counts, as idle, the labs that are up and that nobody has asked. It counts them once for each aggregator in use, as it does the others.

## Tests

`asking_a_few_slow_labs_by_name_gets_nobody_refused`, in the simulation. The probe is `checks/probes/overload/one_slow_lab_gets_everybody_refused.py`.

## Cost

A flood that asks for under a fifth of the labs is never refused. Their leaves shed it.

## Review

A flood of all labs is still refused, also with half the regionals stopped. But while a gateway used only one regional of a pair, it counted the other's labs as idle, and so refused only from two fifths on.
That is mended, and `a_fifth_of_all_labs_make_a_mesh_full_however_many_regionals_report_them` shows it.

That mending was only read. It takes a regional's first lab to stand for all of them, which holds while twins have the same labs.
