# B10: mzTab named the wrong scan of an mzXML run

Found by the testers of 8bd944f.

## How it showed

`spectra_ref` was `index=N`, counting only the MS2 scans, so every row pointed at another scan (`checks/probes/clients/mztab_names_wrong_scan_of_mzxml.py`).

## Cause

Both writers chose the kind of reference by whether the file's name had `.mzml` in it. That also went wrong for an mzML file of another name, and for `run.mzML.mgf`.

## Fix

The reader, which knows the format, gives each spectrum its `native_id`: the id of mzML, `scan=N` for mzXML, or else `index=` and its place among all spectra. Both writers copy it.

## Tests

`mztab_names_a_spectrum_as_the_format_of_its_run_does`.

## Cost

`identify` keeps one more short text in memory for each spectrum.

## Review

The probe was run again. The `results.mztab` of an MGF run also finds all its spectra when it is deposited with that run.
