# U49: A pooled run was published as healthy if its patients were anonymized

An independent tester of the clients found it. 0.3.0 has it too.

## How it showed

A run had a control's row with `normal`, and a patient's with `anonymized`. Its context was `normal`, with no warning. And a date of `2026-01-15/2026-06-30` became `2026-01`.

## Cause

A withheld cell counted as no value, so the other rows spoke for the whole run. A date was cut after seven letters.

## Fix

A field that any of the rows withholds is left out, with a warning. So is a disease that is only `normal` or `healthy` beside a row without one, and a range of dates over several months. `a_pool_does_not_get_the_values_of_its_controls_alone` tests these.

## Tests

The probe `pooled_run_gets_its_controls_disease` fails without the fix.

## Cost

A healthy pool with an empty channel needs `--disease normal`.
