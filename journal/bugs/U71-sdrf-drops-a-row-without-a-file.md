# U71: An SDRF row with a blank data file is dropped in silence, so a pool with a patient is published as healthy

An independent tester of clients and files found it. It is open, and no fix has been tried.

**Promise.** CTX-6, and context.md: --whole-sdrf uses all rows; one sample's value must not pass for a pool's.

**How it shows.** A TMT run has a row for each channel, and the file's name only in the first, as a spreadsheet saves merged cells. The rows say `normal` and `COVID-19`. The deposit gets `disease: normal`, exit 0, no warning. It is the same with `--whole-sdrf`, whose help says "Use all rows". The control fills the cell. (A blank run in a table of matches is refused.)

**Cause.** `crates/formats/src/sdrf.rs:123`: `else { continue }`, before the row is added to `all` too.

**How often, and 0.3.0.** 64973b3e exits 1 and 1 in two runs; with control 0; 0.3.0 exits 1. (1 = the bug shows.)

## Tests

The probe `sdrf_drops_a_row_without_a_file` is expected to fail, and its control to pass.
