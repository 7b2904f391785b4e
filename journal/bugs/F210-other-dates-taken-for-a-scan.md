# F210: some ways of writing a date are still taken for a scan

This bug is open. It is what the fix of [F105](F105-date-taken-for-a-scan.md) leaves.

## How it showed

In the third review of that fix. `deposit --identifications` put the row of scan 5 on a spectrum titled `2024.5.5 HeLa spectrum 17` or `HeLa.05.05.24 spectrum 17`, and that of scan 11 on
`24.11.11 HeLa spectrum 17`, `2024.11.11.17.19.2` or `2024.11.11.1_HeLa`. `probes/some_dates_are_taken_for_scans.py` shows all five.

The spectrum must fit the row's charge and mass, and be the only one that seems to have that scan. With two such titles, the command refused the row, even where one was the real scan.

## Cause

Two equal numbers between dots are read as in `run.17.17.2`, unless they have one of the few forms that `is_date` knows.

## Fix

None has been tried beyond the three of F105, each of which left other forms. A title alone cannot settle it: `24.11.11` is also scan 11 of the run `24`.
The reader would have to choose one way of reading for all the titles of a file, and take no scan from a number that they share. Until then, name such spectra by their titles.
