# J8, J9, J10: New checks refused sound files

An independent tester of the readers' fixes found them. They came from the fixes of M6, R2 and R4, and were never released.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| J8 | `lab watch` never took a blib that it had once seen open | It waited for the file to change, but only the `-wal` file did | An unfinished database counts as a passing fault, like a disk's |
| J9 | `(UniMod:1)M(UniMod:35)` beside `M[+58.0]` were called two peptides | Each modification had to be at the very same site | A terminus and its residue are compared as one site, whose masses may be added up |
| J10 | A sheet with the position `Researcher` was called joined | One cell like a title made a row a header | A row with an address is no header. A first cell such as `Researcher` counts only if the name's cell is a title too |

The tester also noted that a database with its writer's own collation was refused, and so was a blib whose `Proteins` has other columns. SQLite's check now gets a stand-in for the collation, and such a table is not read, as in 0.3.0.

## Tests

`a_database_is_refused_until_its_writer_has_finished`, `a_notation_without_termini_names_the_same_peptide`, `a_value_that_reads_like_a_title_makes_no_header` and `a_writers_own_collation_or_table_of_proteins_is_no_damage`.
The probes are `watch_never_takes_a_closed_blib.py`, `two_notations_of_one_peptide_refuse_a_library.py` and `sheet_with_a_researchers_role_is_refused.py`.

## Cost

None was measured. A row with no address and a cell `E-mail` is still refused, since it cannot be told from a header, and a header that passed would get a token.
