# K55: `--replace=N` withdraws a lost run of 0.2.0 that has only the same name

## How it showed

A deposit of 0.2.0 was lost. Another run with its file name was sent with its number in `--replace`, and the lost one was withdrawn for good.

## Cause

A lost deposit has no spectra to compare, so its name served as evidence. Requiring the same count of spectra too refused the right run, of which today's readers kept 59 entries of 60.

## Fix

Only a shared scan is evidence. Without one, the curator names the deposit's digest with `--digest`, which a mistyped number does not match.

## Tests

`a_number_withdraws_no_other_run`, and the probe `replace_takes_a_lost_namesake`.
