# FI3, CL8, AS6: A wrong run is read from a title or a file's name, which spoils USIs and can save a wrong peptide

It is open. Found in 0.5.0 by a reading of public bug reports (FI3), and by the tester of the clients (CL8), and by a reading of what we depend on (AS6).

## FI3, from a reading of public bug reports

The name goes into published USIs, which then lead nowhere, and into `lab entry`.

| The file has | The run becomes | Right |
|---|---|---|
| pParse's `liver1.1201.1201.2.0.dta` | `liver1.1201`, another for each scan | `liver1` |
| SCIEX's `Locus:1.1.1.1181.2 File:"liver1.wiff"` | `Locus:1.1`, for every such file | `liver1` |
| `mzspec:USI000000:kidney2:scan:1201` | `mzspec:USI000000:kidney2`, inside the new USI | `kidney2` |
| FragPipe's `liver1_uncalibrated.mzML`, whose `<run>` is `liver1` | `liver1_uncalibrated`. That is the documented rule, but no data set has that run | `liver1` |

The first form also **saves a wrong peptide.** If a table of two runs has pParse's titles, a match of `liver2` lands on the scan of that number in `liver1.mzML` when it fits. Without `.0.dta` it is kept out.

- **Cause:** `identifications/titled_runs.rs:22` takes any two numbers before the last dot for scans, even unequal ones. `numbered_names.rs:62` knows pParse's form, but only for the scan.
  `unidentified.rs:16` takes off neither a USI's collection nor the endings of `identifications/runs.rs:14`.
- **Cases:** `usi-of-a-pparse-mgf`, `pparse-titles-of-another-run`, `usi-of-a-sciex-mgf`, `usi-from-a-placeholder-usi`, `usi-of-an-uncalibrated-run`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## CL8, as the tester of the clients saw it

- **Promise.** unidentified.md: `lab entry` leads from a hit to its run, and `--publish-usi` gives USIs whose run "is the one that the spectrum's title names, or else the file".
- **It takes** plain use: an MGF from pParse (`run7.18.18.2.0.dta`) or SCIEX's converter (`Locus:1.1.1.2345.2 File:"run7.wiff"`).
- **What happens.** Researchers get `mzspec:PXD000001:run7.18:scan:18` and `mzspec:PXD000001:Locus:1.1:scan:17` to cite. `lab entry` gives the runs `run7.18` and `Locus:1.1`. That name does not depend on the run, so spectra of different runs can share a USI. For a title that is itself a USI, `lab entry` gives the run `mzspec:MSV000080077:NAME`. The USIs are stored, and only a replacement mends them.
- **Cause.** `run_name` in `crates/formats/src/unidentified.rs` trusts `run_in`, whose `before_dotted_scan` takes any title with four dotted parts. `numbered_names.rs` knows pParse's fifth part for the scan, but `run_in` does not.
- **A sound fix.** Take the run from the same reading as the scan, and from `File:"..."` first. If the title leaves a doubt, use the file's name.
- **Probe.** `usi_names_a_run_that_does_not_exist.py`

## AS6, from a reading of what we depend on

- **The code** takes all that precedes a title's last three numbers as the run (`formats/src/identifications/titled_runs.rs:22`, `unidentified.rs:17`).
- **Outside,** pParse writes `run7.1000.1000.2.0.dta`, and SCIEX `Locus:1.1.1.1000.2 File:"run7.wiff"`. `formats/src/numbered_names.rs` knows the first, and a probe has the second. A USI's run is the name of a file in the collection (3.3.4).
- **Harm.** Hits carry `mzspec:PXD000001:run7.1000:scan:1000` and `mzspec:PXD000001:Locus:1.1:index:0`. `lab entry` gives the same false runs. By hand, `run7_uncalibrated.mgf` also kept its suffix.
- **Fix.** Take the run from `NumberedName`, or from `File:"..."`, and else use the file's name.

## Tests

[`wrong_run_is_read_from_a_title`](../../checks/probes/readers/wrong_run_is_read_from_a_title.py), [`usi_names_a_run_that_does_not_exist`](../../checks/probes/readers/usi_names_a_run_that_does_not_exist.py) and [`published_usis_name_no_run`](../../checks/probes/readers/published_usis_name_no_run.py) are expected to fail.
