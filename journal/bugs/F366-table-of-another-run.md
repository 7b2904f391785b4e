# F366: with `--skip-invalid`, another run's table gave a deposit of only wrong peptides

Found by a tester of the clients.

## How it showed

A new run took the name `qc.mgf`, and settled before the search engine had written `qc.tsv` again. `lab watch --skip-invalid` left out 4,990 matches of the old table,
and saved the 10 whose masses agreed by chance. All 10 were wrong. `deposit` did the same (`checks/probes/readers/another_runs_table_is_deposited_in_part.py`).

## Cause

Each match was judged alone, and `--skip-invalid` left out any share of them.

## Fix

The pair is refused whole if more matches contradict their spectra than fit them (`AnnotatedRun::check_table_is_of_run`). A match whose spectrum is absent does not count,
so an excerpt of a run can still be deposited. The rule is in the corrected rulebook only, so an old deposit is still restored from its files.

## Tests

`another_runs_table_is_refused_whole_even_if_faulty_entries_may_be_skipped` in `operating/watched_folder.rs`.

## Cost

A run's own table is refused too if most of its peptides lack a fixed modification, or a mass shift of an open search. Name the modification, or filter the table.
