# FI11: A run of negative ions is saved as positive

It is open. Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

The page of K26 knows that such an mzML is searched without a word. With `--keep-unidentified` it is now published too: a real run of RNA was saved with the charge 3+. In an MGF, `3-` is an error.

- **Cause:** `mzml/mod.rs` does not read `MS:1000129`, nor `mzxml.rs` the attribute `polarity`.
- **Right:** The error that the MGF gets.
- **Cases:** `mzml-of-negative-ions`, `mzxml-of-negative-ions`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Tests

[`negative_ions_are_saved_as_positive`](../../checks/probes/readers/negative_ions_are_saved_as_positive.py) is expected to fail.
