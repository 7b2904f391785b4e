# I20, I21, I22, I23: An empty background, a pipe, repeated titles and a charge of 2.5 were mishandled

They were leads from reading, and the developer of their fixes reproduced them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| I20 | A background of headers alone was accepted, so every peptide looked specific to the pathogen | Only the proteins to look for were checked for peptides | The one reader of FASTA refuses a file with no residues |
| I21 | `identify` on a pipe said only "No such file or directory" | The checkpoint asks for each file's real path, and opens it before the search does | The command names the pipe, and says to save it as a file. So it does for the FASTA file of `--variants`, which is read twice |
| I22 | `deposit` refused the `psms.tsv` of a run whose titles repeat | A row named its spectrum by the title alone | Such a table has a last column `spec_id`, with the `SpecId` of `psms.pin` |
| I23 | Python searched a charge of 2.5 as 2, and -0.5 as unknown | `int` cuts off the fraction | A charge that is not whole is a `SpectrumError` |

## Tests

`a_background_of_headers_alone_is_refused` in `identify/digest.rs`. In `python/tests/test_each_file.py`, `test_a_pipe_is_refused_by_its_name`,
`test_the_table_of_a_run_whose_titles_repeat_can_be_deposited` and `test_a_charge_is_never_rounded`.

## Cost

Writing `psms.tsv` takes one more pass over the run's results, which was not timed.
