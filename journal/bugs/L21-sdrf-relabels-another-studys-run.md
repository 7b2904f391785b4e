# L21: `lab context --sdrf` relabelled another study's run of the same name

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

Two studies each had a run `S6`. The second study's sheet made the first's healthy mouse a patient with COVID-19, with no warning.

## Cause

Without numbers, the command took every live deposit whose name the sheet lists.

## Fix

If a deposit that was chosen by its name would change, and another deposit answers to the same rows or its dataset would become another, the command changes nothing and names both. Picking the deposit by its dataset would be a guess, since the dataset may be the very field to correct.

## Tests

The probe `sdrf_correction_relabels_another_studys_run` fails without the fix.

## Cost

Such deposits must be named. If the lab holds only another study's run of that name, and the deposit or the sheet has no dataset, nothing tells the two apart.
