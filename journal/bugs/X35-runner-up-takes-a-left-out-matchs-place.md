# X35: A runner-up was saved in place of a best match that a check had left out

An independent tester of clients and files found it. It is a regression, and was never released.

## How it showed

MS-GF+'s table has no ranks. Its best match of a spectrum was left out for an unreported deamidation, and the second best, with two residues swapped, was saved (FILE-8).

## Cause

Only a match that was kept counted as the spectrum's best. The check for unreported modifications leaves out matches that are nearly right, whose runners-up pass the ion check.

## Fix

A match that is left out still beats those with a worse q-value or score. A second peptide of another precursor is still judged by itself. For equal matches, see [X46](X46-tied-runner-up-is-saved.md).

## Tests

`a_runner_up_does_not_take_the_place_of_a_match_that_is_left_out`, and the probe `runner_up_takes_a_left_out_matchs_place`.

## Cost

Such a spectrum gives no entry, even where the runner-up was right. It is listed. That was already so for a table with ranks.
