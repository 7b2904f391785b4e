# F832: MaxQuant's heavy peptide was saved as the light one

## How it showed

We wrote a row with `Labeling state` 1 whose sequence, `m/z` and `Mass` were the light form's, for a spectrum 8 Da heavier. Release 0.2.0 refused it. The dialects saved it as the light peptide, at the light m/z. We had no real SILAC table with its run.

## Cause

The table's m/z may now correct the instrument's, if the ions agree. The b ions of the two forms are the same, and were enough.

## Fix

The m/z of a labelled row is not read. The instrument's precursor then shows the label, and the error names it.

## Tests

`a_heavy_peptide_of_maxquant_is_not_saved_as_the_light_one`, in `formats/tests/formats/unread_columns.rs`.
