# W235: A DDA run with windows over 4.5 m/z is called DIA

It is open.

## How it shows

A real data-dependent run of an LTQ Orbitrap, `Rpal_01-mzRefinement.mzML` of Galaxy-P's test data, has windows of 5 m/z. `search` says of all its 85 spectra that their precursor is not a peptide's, and advises deconvolution. It still searches them.

## Cause

`Acquisition::is_dia` in `formats` judges by the width alone if that is over 4.5 m/z.

## Leads

This run has 75 different centres, and its filter lines have Thermo's `d` for a dependent scan. Either could clear a window of moderate width.

## Tests

`wide_dda_window_is_called_dia.py` is expected to fail, and its control to pass.
