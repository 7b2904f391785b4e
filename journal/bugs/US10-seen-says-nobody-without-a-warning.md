# US10: `seen` says that nobody has seen a spectrum that its options cannot match

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Ask `seen queries/ltqft_small.mzML.gz`, where a lab holds repeats of its scan 4. Or ask for the five peaks of `2016_Jan_12_QE2_45.1353.1353.2` in `runs/sml.mgf.gz`, where a lab holds that very scan.
- **Expected.** A warning. `identify` gives one for the same mzML: "34 of 34 spectra were measured in an ion trap". `seen` itself warns of DIA.
- **Got.** "no covered lab has seen it", `Complete`, and no warning. `--fragment-da 0.5` and `--min-matched-peaks 3` find them. `search` does not warn of the ion trap either.
- **Breaks.** The same sentence as US8. In an outbreak, "nobody has seen it" is a finding.

## Fix

`Misfits` counts a file's ion-trap spectra and their scored peaks, and holds them against the options. `search`, `seen`, `follow`, Python and the page's sightings warn by it. The table of `seen` says of a sparse spectrum that it has too few peaks, and not that nobody has seen it.

## Tests

- [`seen_says_nobody_without_a_warning`](../../checks/probes/clients/seen_says_nobody_without_a_warning.py)
- `a_spectrum_that_the_options_cannot_match_is_counted` in `crates/client/src/misfits.rs`

## Cost

`seen` prepares each spectrum once more.
