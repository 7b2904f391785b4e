# M1, R6: `results.ssl` names the wrong spectrum, or none

Found by independent testers of outside formats (M1) and of files (R6). It is open.

## How it shows

- An mzML has ids `index=N` with gaps, as msconvert leaves when it filters a run that came from an MGF. Of 150 rows, 136 name another peptide's spectrum, and 14 name none. Skyline would build a library with wrong peaks.
- Waters' `function=2 process=0 scan=7` is written as `7`, which every function has. None of 150 rows is found, and our own reader refuses the file. `ScanNr` in `psms.pin` repeats in the same way.

Neither Skyline nor BiblioSpec was run. The probe has BiblioSpec's rules, as read in its source: `index=N` is a place in the file, and a bare number is made into an id.

## Cause

By reading, `client/src/identification/ssl.rs` copies an id `index=N`, and cuts any id with `scan=` to that number. Writing `index=` with the spectrum's place should be right for all these files.

## Tests

`ssl_names_the_wrong_spectrum.py`, and the case `ssl-of-a-waters-run`. [`run_cases.py`](../../checks/probes/readers/run_cases.py) runs the cases, and `testdata/file-cases/open.txt` lists them as expected to fail.
