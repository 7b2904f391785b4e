# F460: a merged table of unnamed runs passed again, with wrong peptides

Found by a tester of the clients' fixes. The fix of [F440](F440-chimeric-table-is-refused.md) caused it.

## How it showed

A table held four runs and did not name them. With `--skip-invalid` it was deposited, and 9 spectra got another run's peptide (`checks/probes/readers/merged_table_passes_again.py`).

## Cause

A row that contradicted its spectrum was taken for a chimeric match whenever the spectrum had a row that fitted. So other runs' rows hid behind the run's own.

## Fix

A chimeric match lies in the spectrum's isolation window, and another run's lies anywhere. Only rows within 25 m/z of the spectrum are excused, and each of the others counts (`count_contradictions`).
If the table states no precursor, the m/z comes from the peptide and its charge. That is less sure, since modifications may be left out, so such rows count once for each spectrum.

## Tests

`only_matches_in_the_isolation_window_are_taken_for_chimeric` and `a_peptide_shows_its_window_if_the_table_states_no_precursor` in `formats/tests/formats/foreign_tables.rs`.

## Cost

A chimeric search with windows far wider than 50 m/z can be refused again. Filter out its matches of other precursors, which could never be deposited.
A merged table still passed if most of its rows were the run's own. That is [F483](F483-two-unnamed-runs-pass-as-one.md).
