# F563: another run's match is deposited if its table shows no sign of that run

Found by the developer who fixed [F483](F483-two-unnamed-runs-pass-as-one.md), of which it is the rest.

## How it shows

A table mixes in rows of another run, and names its runs nowhere. A foreign row whose precursor agrees by chance with the spectrum of its number, about one in a thousand, is saved on that spectrum.
The table is refused if three foreign rows lie over 100 m/z from their spectra. It is not if it has only a handful of such rows, or if both runs keep to the same 100 m/z.
Nor is it if the file merges runs, and one of them lacks each of those scans ([F572](F572-own-table-of-a-merged-file-is-refused.md)).
The rows that do not fit are listed as problems, so the deposit needs `--skip-invalid` if there are any.

If a table has no precursors, no charges and only peptides of unknown mass, every foreign row fits. `deposit` then warns that their masses were not checked.

## Cause

A row names its spectrum by a scan number, and every run has that number.

## Why it was first thought to have no fix

The very same two files can be a run and its own table. The rows that do not fit are then a chimeric spectrum's further matches, or slips, which `--skip-invalid` promises to leave out.
The row that fits is one of the wrong matches that a cut at 1% lets through. A reader must treat the two cases alike, and each way to refuse the first also refuses valid work:

- To refuse a table for any row that does not fit would end `--skip-invalid` and chimeric searches. A single foreign row that fits would still pass.
- To demand a run's name in every row would refuse most tables of one run.
- To score each match against its fragments would catch most of these rows, but not a near-isomer. It would also overrule the engine on spectra that it knows better, such as those of ETD or of glycopeptides. This was not tried.

Only the curator knows which run a row is of. A column called `file` says so, and then no foreign row is used.

## The fix

Each match now needs four b or y ions among its spectrum's 50 strongest peaks, and is otherwise left out and listed. [dialects.md](../dialects.md) has the measurements.

The rest has no fix. A wrong peptide that has the right mass and four such ions cannot be told from the wrong matches that any cut at 1% lets through. Of shuffled isomers of the true peptides, which share
more ions than strangers do, 7% pass. With `--skip-ion-check` all do. A column called `run` keeps every foreign row out.

## Tests

`checks/probes/readers/a_few_foreign_rows_pass.py`, which fails with 0.2.0, and `no_row_of_a_run_that_a_table_mixes_in_is_saved` in `formats/tests/formats/checks.rs`.
