# K55: `--replace=N` withdraws a lost run of 0.2.0 that has only the same name

It was found by reading, as what the fix of [K13](K13-replace-withdraws-another-run.md) left.

## How it showed

A deposit of 0.2.0 is lost. Another run with its file name is sent with its number in `--replace`. The lost one is withdrawn for good, with no question.

## Cause

A lost deposit of 0.2.0 has no spectra to compare, so its name was the only evidence.

## Fix

The upload must also have as many spectra as the record says. Otherwise the command advises `withdraw`, which shows the deposit and asks. After that, `--replace=NUMBER` works.
A mistyped number can still take a lost run that has both the same name and the same count. The record has nothing more to compare, and refusing all would end the documented way to mend such a lab.

## Tests

The quick test is `a_lost_namesake_with_another_count_of_spectra_is_not_replaced`, and the probe is `replace_takes_a_lost_namesake`.

## Cost

Such an upload is read once more. A lost run that is now read to another count needs two commands.
