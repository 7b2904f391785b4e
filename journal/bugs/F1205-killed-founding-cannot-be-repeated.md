# F1205: A founding that was cut short could not be repeated

## How it shows

We killed `admin found` 40 times within its first 160 ms, on a busy disk. In 22 cases the repetition said that the folder already held a mesh, though no command could open it.

## Cause

The authority was written first and the settings last. A folder with only an authority may also be all that is left of a real mesh, so it was refused.

## Fix

A file `unfinished` is written before the authority, and removed after the settings. Only a folder with that file and no settings is founded afresh.

## Test

`checks/probes/operating/corrected_descriptions_and_sheets.py` makes a write fail half way, and failed without the fix.
