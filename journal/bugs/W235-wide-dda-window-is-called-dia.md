# W235: A DDA run with windows over 4.5 m/z was called DIA

A real data-dependent run of an LTQ Orbitrap, `Rpal_01-mzRefinement.mzML` of Galaxy-P's test data, has windows of 5 m/z. `search` said of all its 85 spectra that their precursor is not a peptide's, and advised deconvolution.

## Cause

`Acquisition::is_dia` in `formats` judged by the width alone if that was over 4.5 m/z.

## Fix

A scan whose filter line has Thermo's `d` is dependent, at any width. For other scans the width alone decides only above 15 m/z. Up to that, a run is DIA if it repeats its windows, which every whole DIA run does.
The cost is that an excerpt of under two cycles of such a run gets no warning. The real run was not at hand for the fix, so the tests stage its windows.

## Tests

`a_run_of_wide_or_fixed_windows_gets_a_warning_of_dia`, `a_scan_that_thermo_calls_dependent_is_never_dia`, and the probe `wide_dda_window_is_called_dia`.
