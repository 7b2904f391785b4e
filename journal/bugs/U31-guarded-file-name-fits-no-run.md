# U31: An apostrophe against formulas spoiled a file's name and an mzTab's settings

Found by an independent tester of the clients' fixes.

## How it shows

After `identify +IFN.mgf ./-IFN.mgf`, `deposit +IFN.mgf --identifications psms.tsv` finds no such run. With `--isotope-errors=0,-1`, an mzTab's head says `[0,'-1]`.

## Cause

The fix of [W3](W3-text-becomes-a-formula.md) guarded the column `file` and the whole head. The reader took the apostrophe off titles only.

## Fix

The reader takes it off the run too. An mzTab's settings and locations get none. A setting's text is guarded by JSON's own escapes, so it reads back the same.

## What is left

A location is bare, as in 0.3.0, because programs find the file by it. A file whose name really begins with `'+` needs `--run` in a table of several runs.

## Tests

`guarded_file_name_fits_no_run.py`, and `test_an_mztabs_settings_and_location_read_back` in `python/tests/test_clients_alike.py`.
