# R37: An SDRF's abbreviations could give a wrong context

This is what [the fix of R35](R35-sdrf-misreads-other-spellings.md) left. Its author found it.

## How it showed

`2026-01-15 to 06-30` was published as January. A pool of `HC`, a healthy control, and a row without a disease was published as `HC`.

## Cause

`is_within` saw a second date only at a year or after a slash, and `HEALTHY` had no abbreviations.

## Fix

A cell is cut to a month only if all of it is understood: days and times of that month, and what joins them. A day has at most two digits. At first it could have more, and an independent tester found that `2020-03-2021` then passed as March. `HEALTHY` has the usual abbreviations, such as `HC`, `HV` and `Ctrl`, and numbers and brackets around them do not matter.

A draft took every word of up to three letters for a control. That took `HIV` from pools, so it was dropped. The rule is therefore still a list, and a control under a name of the lab's own passes for a disease.

## Tests

`dates_are_cut_to_a_month_only_if_all_are_in_it`, `controls_of_any_name_do_not_speak_for_a_row_without_a_disease`, and the probe `sdrf_misreads_abbreviations`.

## Cost

A date with a remark, as in `2026-01-15 (morning)`, is left out with a warning. So is `HD` in a pool with a gap, since it may be a healthy donor as well as Huntington's disease.
