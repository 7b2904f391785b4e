# F483: a table of two unnamed runs passed with `--skip-invalid`

Found by the developer of the fix of [F460](F460-merged-table-passes-again.md). It is older than that bug.

## How it showed

A table without a run column had 1,844 rows of the run and 1,529 of another. With `--skip-invalid` it was deposited, and 2 of 1,837 spectra got the other run's peptide
(`checks/probes/readers/two_unnamed_runs_pass_as_one.py`).

## Cause

The rule of [F366](F366-table-of-another-run.md) refused a table only if more matches contradicted their spectra than fitted them. A foreign row that fits by chance looks like any other.

## Fix

No row can be known as foreign once it fits, but its table can. About half of another run's rows lie over 100 m/z from the spectra that they name, which is beyond even a very wide isolation window.
A table is refused once three spectra have such a row (`identifications/foreign.rs`). Rows whose titles already mark them as another run's do not count.

If the table states no precursor, a distant peptide may only lack a modification. It then counts only where another row has the spectrum's own m/z, and with the fixed modifications added.
The rule changes no entry, and refuses only tables that already had a problem. It is in the corrected rulebook only.

## Tests

`a_table_with_another_runs_rows_is_refused_though_most_are_its_own` and `distant_rows_that_have_another_explanation_do_not_refuse_a_table` in `formats/tests/formats/foreign_tables.rs`.

## Cost

A chimeric search with windows over 200 m/z wide is refused until its matches of other precursors are filtered out.

A table cannot show another run if it has only a handful of that run's rows, or if both runs keep to the same 100 m/z. Such a table does not differ from a chimeric search's, and only the curator can name its runs.
That is the open bug [F563](F563-a-few-foreign-rows-pass.md).
