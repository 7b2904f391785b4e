# FI2, AS5: Different spectra get one USI if the instrument counts its scans anew

It is open. Found in 0.5.0 by a reading of public bug reports (FI2), and by a reading of what we depend on (AS5).

## FI2, from a reading of public bug reports

With `--publish-usi`, `function=2 process=0 scan=7` and `function=3 process=0 scan=7` both become `mzspec:PXD000009:liver1:scan:7`, which every researcher sees. The `scan` of `lab entry` is that number too:
the 15 spectra of a real Waters run have only the scans 1 to 4. In timsTOF's `frame=2 scan=460`, the number is a step of mobility.

- **Cause:** `record.rs:197` takes any `scan=` in an id, and `crates/cli/src/depositor/usis.rs:41` publishes it. `reference.rs:60` knows that those numbers are not unique, but only for tables.
- **Right:** `nativeId:2,0,7`, as the standard has it (HUPO-PSI/usi, issue 1). An index, or no USI and a warning, would pass too.
- **Case:** `usi-of-a-waters-run`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## AS5, from a reading of what we depend on

- **The code** writes `scan:N` for any id with `scan=N`, and else the place in the curator's file (`cli/src/depositor/usis.rs:41-42`, `formats/src/record.rs:198`). `formats/src/reference.rs:60` knows that Waters and Bruker repeat these numbers.
- **Outside,** USI 1.0.0 requires `nativeId` where one number does not identify a scan (3.3.5 and 3.6.4). A spectrum that joins several scans can be cited only by its place in a file (3.6.2).
- **Harm.** Functions 2, 3 and 4 of a Waters run all got `scan:17`, and so did three frames of Bruker's. SCIEX got `index:0` and so on, without a file's ending, so it depends on the conversion. The guide's own recipe for Bruker gave `scan:6`, which is a row of `Precursors`. No warning comes, and these hits are meant to be cited.
- **Fix.** Write `nativeId` from such ids. With `index`, keep the file's ending. `bruker_to_mgf.py` should not call its numbers scans.

## Tests

[`spectra_of_a_waters_run_share_a_usi`](../../checks/probes/readers/spectra_of_a_waters_run_share_a_usi.py) and [`published_usis_name_other_spectra`](../../checks/probes/readers/published_usis_name_other_spectra.py) are expected to fail.
