# F1201: One date of 9999-12-31 broke the list of researchers

## How it shows

Staff lists write that date for "never". `admin add-researchers` took it, and the token worked. From then on, `admin researchers` said only "timestamp was not in range".

## Cause

A token ends at the next midnight, which is in a year that the date library lacks.

## Fix

That token ends in the last second of its day.

## Test

`checks/probes/operating/corrected_descriptions_and_sheets.py`, which failed so without the fix.
