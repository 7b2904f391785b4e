# Z10, Z11: The lab's advice on replacements can double a run, or erase the right reading

They are open. A second tester of the fixes of replacements found them. Both came from those fixes.

## How they show

- **Z10.** Table B replaces table A. The curator withdraws B and revives A, as [Z8's refusal](Z8-first-table-doubles-the-run.md) advises. To go to B again, the lab advises `--replace=2`. Both are then searched, and withdrawing the last leaves hits.
- **Z11.** Withdrawing one of [two rivals](Z3-abandoned-replacement-erases-a-later-one.md) erases it, but fails and advises withdrawing the other, which the curator meant to keep.

## Suspected causes

A revival takes over from nothing, so it is neither later than deposit 2 nor its rival. And `is_line_gone` gives a rival the same refusal as a withdrawal that has changed nothing.

## Tests

The probes `second_return_to_a_table_doubles_the_run` and `withdrawing_a_rival_advises_erasing_the_other` are expected to fail.
