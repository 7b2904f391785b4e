# TR7: Python's `seen` gives no warning for an ion trap's scans that come from pyteomics

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** sightings.md: "A warning counts the spectra that the options cannot match: those of an ion trap without `--fragment-da 0.5`". The page of US10 says that Python warns.
- **It takes** plain use: `client.seen(mzml.MzML(...))`, an input that the package's README names.
- **What happens.** A lab holds repeats of the real scan 4 of `ltqft_small`, whose dictionary has the filter string `ITMS + c ESI d Full ms2`. It gets no sighting and no warning. The file's path gives the warning. From the code, `identify` cannot give such spectra `unfit_spectra` for their analyser either.
  The command warns for that mzML, but its table still says "no covered lab has seen it" under each such scan.
- **0.5.0** has no such warning at all (US10).
- **Cause.** `Run::push` in `python/native/run.rs` and `Scan::of_stray` use `Acquisition::default()`.

## Fix

The package reads the filter string and the profile flag of an mzML dictionary, and passes them to `seen` and `identify`. What is left is [RE5](RE5-table-says-nobody-saw-an-ion-traps-scan.md).

## Tests

- [`python_says_nobody_saw_an_ion_traps_scan`](../../checks/probes/clients/python_says_nobody_saw_an_ion_traps_scan.py)
- `test_the_package_warns_of_an_ion_traps_scan_from_pyteomics` in `python/tests/test_negative_results.py`

## Cost

It was not measured.
