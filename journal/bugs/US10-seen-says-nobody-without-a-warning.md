# US10: `seen` says that nobody has seen a spectrum that its options cannot match

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Ask `seen queries/ltqft_small.mzML.gz`, where a lab holds repeats of its scan 4. Or ask for the five peaks of `2016_Jan_12_QE2_45.1353.1353.2` in `runs/sml.mgf.gz`, where a lab holds that very scan.
- **Expected.** A warning. `identify` gives one for the same mzML: "34 of 34 spectra were measured in an ion trap". `seen` itself warns of DIA.
- **Got.** "no covered lab has seen it", `Complete`, and no warning. `--fragment-da 0.5` and `--min-matched-peaks 3` find them. `search` does not warn of the ion trap either.
- **Breaks.** The same sentence as US8. In an outbreak, "nobody has seen it" is a finding.

## Tests

[`seen_says_nobody_without_a_warning`](../../checks/probes/clients/seen_says_nobody_without_a_warning.py) is expected to fail.
