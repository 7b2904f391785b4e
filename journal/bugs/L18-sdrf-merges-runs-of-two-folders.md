# L18: An SDRF gave a run the disease of its namesake in another folder

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

`plate1/A1.raw` was anonymized, and was published with the HIV of `plate2/A1.raw`.

## Cause

The reader dropped the folders, and pooled the rows of both runs.

## Fix

Rows are kept by folder. A file gets those whose path ends most like its own, as in a table of matches. If several fit equally well and differ, it is refused, and two of the folders are named.

## Tests

The probe `sdrf_gives_a_run_its_namesakes_disease` fails without the fix. The crate's test is `runs_of_one_name_are_told_apart_by_their_folders_or_refused`.

## Cost

A lab does not know a deposit's folder, so `lab context` needs a sheet with only the right one of such runs.
