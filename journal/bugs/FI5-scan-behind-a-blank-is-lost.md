# FI5: A title's scan is lost behind a blank, so its USI names another spectrum

It is open. Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

In `liver 1.1201.1201.2`, the run is read and the scan is not. A real MGF has such titles, and `formats.md` gives `HeLa 1.17.17.2` as an example. `lab entry` has no scan.
The USI is `liver 1:index:0`, which joins the raw file's name to a place in the MGF, and so is another spectrum.
A table that names scan 1201 is **refused** as another run's. So is one for an older Proteome Discoverer's `File212 Spectrum1 scans: 1201`, where a real MGF has no `SCANS`.

- **Cause:** `numbered_names.rs:42` reads only the first word, while `identifications/titled_runs.rs:16` reads on. `reference.rs:7` lacks `scans: `. `crates/cli/src/depositor/usis.rs:42` falls back to the place, whichever run it names.
- **Right:** Scan 1201.
- **Cases:** `usi-of-a-run-with-a-blank`, `table-for-a-run-with-a-blank`, `table-for-an-old-discoverer-mgf`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Tests

[`scan_behind_a_blank_is_lost`](../../checks/probes/readers/scan_behind_a_blank_is_lost.py) is expected to fail.
