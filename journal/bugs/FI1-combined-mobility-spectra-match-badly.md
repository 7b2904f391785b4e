# FI1: Spectra that were combined over ion mobility match badly, and nothing warns

It is open. Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

For a timsTOF folder, our own error advises `msconvert --combineIonMobilitySpectra`. That keeps a point for each mobility scan of an ion, and marks the spectrum as centroided
(ProteoWizard/pwiz, issue 886). So a few ions take all 50 scored peaks, as in a profile scan. `inspect`, `deposit`, `seen` and `identify` say nothing.

We wrote the 145 real spectra of `k562_dda.d` in that form, and again with points within 0.012 m/z added up. A lab held the same run from `bruker_to_mgf.py`.

| | As combined | Added up |
|---|---|---|
| Spectra that `seen` finds | 27 | 105 |
| Confident matches of `identify` | 21 | 64 |
| Labelled spectra that `deposit` saves | 60 | 72 |

- **Cause:** `mzml/mod.rs:244` passes over the array of mobilities. `acquisition.rs:97` looks at the shape only of a spectrum that has no mark, and only for even steps. `advice.rs:12` gives the command.
- **Right:** An ion's points are added up, or a warning names a conversion that does it. The advice leads to a file that matches.
- **Case:** `timstof-combined-spectra-as-queries`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Tests

[`combined_mobility_spectra_match_badly`](../../checks/probes/readers/combined_mobility_spectra_match_badly.py) is expected to fail.
