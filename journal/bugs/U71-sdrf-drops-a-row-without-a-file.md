# U71: An SDRF row with a blank data file was dropped in silence, so a pool with a patient was published as healthy

An independent tester of clients and files found it.

## How it showed

A TMT run had a row for each channel, and its file's name only in the first, as a spreadsheet saves merged cells. The rows said `normal` and `COVID-19`. The deposit got `normal` with no warning, also with `--whole-sdrf` (CTX-6). 0.3.0 has it too.

## Cause

`formats/sdrf.rs` skipped a row without a data file.

## Fix

Such a row counts for `--whole-sdrf`. A single run is refused, with the row's line. We did not give the row to the run above it: in a sheet that was sorted, or in which a cell was forgotten, that would publish another run's disease. A row that is blank in all the columns of a context, such as a remark, is still skipped.

## Tests

`a_row_without_a_data_file_is_not_passed_over`, and the probe `sdrf_drops_a_row_without_a_file`.

## Cost

A sheet that lists samples that are not yet measured needs `not available` as their data file.
