# FI4: In a merged MGF, spectra of two runs get one USI

It is open. Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

Proteome Discoverer exports several runs into one MGF, with titles such as `File: "D:\data\liver2.raw"; SpectrumID: "2"; scans: "179"`. The MGF's name stands in for the run, beside the raw file's scan.
So two runs' spectra both get `mzspec:PXD000009:study:scan:179`. The guide promises the run "that the spectrum's title names".

- **Cause:** `identifications/titled_runs.rs:29` finds a run only beside `scan=`, `scanId=` or `:scan:`. `crates/cli/src/depositor/usis.rs` does not notice that two entries get one USI.
- **Right:** `liver1:scan:179` and `liver2:scan:179`.
- **Case:** `usi-of-a-merged-discoverer-mgf`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Tests

[`merged_mgf_loses_its_runs`](../../checks/probes/readers/merged_mgf_loses_its_runs.py) is expected to fail.
