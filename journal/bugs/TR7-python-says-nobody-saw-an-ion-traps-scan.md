# TR7: Python's `seen` gives no warning for an ion trap's scans that come from pyteomics

It is open. Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** sightings.md: "A warning counts the spectra that the options cannot match: those of an ion trap without `--fragment-da 0.5`". The page of US10 says that Python warns.
- **It takes** plain use: `client.seen(mzml.MzML(...))`, an input that the package's README names.
- **What happens.** A lab holds repeats of the real scan 4 of `ltqft_small`, whose dictionary has the filter string `ITMS + c ESI d Full ms2`. It gets no sighting and no warning. The file's path gives the warning. From the code, `identify` cannot give such spectra `unfit_spectra` for their analyser either.
  The command warns for that mzML, but its table still says "no covered lab has seen it" under each such scan.
- **0.5.0** has no such warning at all (US10).
- **Cause.** `Run::push` in `python/native/run.rs` and `Scan::of_stray` use `Acquisition::default()`.

## Proposed fix

Read the analyser, the profile flag and the window from an mzML dictionary, and pass them on. Give an ion trap's scan its own line in the table, as a sparse one has.

## Tests

[`python_says_nobody_saw_an_ion_traps_scan`](../../checks/probes/clients/python_says_nobody_saw_an_ion_traps_scan.py) is expected to fail.
