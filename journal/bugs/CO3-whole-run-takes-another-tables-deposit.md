# CO3, CL16: A bare `--replace` with `--keep-unidentified` erases the deposit of another table or run of the same file

Found in 0.5.0 by the tester of the core (CO3), and by the tester of the clients (CL16).

## CO3, as the tester of the core saw it

- **Promise.** Confirmed data is never lost (GEN-3). `replacing.md`: for "another table", the lab "finds the deposit by its scans, and asks for its number". `unidentified.md`: a run loses its labels only if "you name it with `--replace=NUMBER`".
- **It takes** plain use, and no fault. One file has two runs (or one run has two tables). A script repeats `deposit FILE --identifications TABLE --keep-unidentified --replace --run X` for A and then B.
- **What happens.** The second command exits with 0, and says "it replaces deposit 1". Nobody had named that deposit. All 20 peptides of run A leave the searches and look-ups, and its file is erased. The two readings have no label in common.
  Without `--keep-unidentified` both are kept. So the bug of `checks/probes/storage/replace_withdraws_another_search_of_the_file.py` is back under the new flag.
  Without `--replace`, the lab's 409 advises exactly that flag first. So `corrected_run_takes_its_neighbour`, `runs_of_a_merged_file_count_as_one` and `weak_run_is_taken_for_its_neighbour` of `checks/probes/removals` fail too, if each `deposit` gets `--keep-unidentified`.
- **Cause.** `labelled_otherwise` in `crates/lab/src/machine/verdict/copies.rs` takes any one live deposit of the same file for the run's earlier reading, if either side has unidentified spectra (`whole_runs` in `curators/comparing.rs`). `DropsLabels` guards only an upload that has no label at all.
- **The tester proposed:** Let `replace=known` choose a deposit of other sources only if that has no labels, or the upload labels the same scans. Otherwise ask for its number, as for any other table.

## CL16, as the tester of the clients saw it

- **Promise.** replacing.md: with another table or other flags the lab "asks for its number", and if there is nothing to replace the receipt only warns. unidentified.md: a labelled run loses its labels only to `--replace=NUMBER`. SAV-1.
- **It takes** plain use: a merged MGF whose runs are deposited one by one with `--run`, and the guide's `--keep-unidentified --replace`, as in a loop over the runs.
- **What happens.** The command for run B exits with 0, and run A's confirmed deposit is withdrawn and erased. None of A's matches is found any more, and B inherits A's context (`disease=Ebola`).
- **Cause.** `Judge::labelled_otherwise` in `crates/lab/src/machine/verdict/copies.rs` takes "the same file" for "the same run". They share scans only because `--run B --keep-unidentified` also saves all of A's spectra as unidentified. `DropsLabels` looks only at whether the upload has *no* label (`comparing.rs`).
- **The tester proposed:** Replace without a number only a deposit that has no label, or whose labelled scans the upload mostly labels too, and otherwise ask. With `--run`, keep only that run's spectra where the titles tell.

## Fix

A bare `--replace` takes only the deposit of the very same files, or the file's one deposit that has no label. Any other needs its number, by [the rule for changes](../named-and-seen.md).

## Cost

A corrected table needs `--replace=N`, with or without `--keep-unidentified`.

## Tests

- [`whole_run_takes_another_tables_deposit`](../../checks/probes/removals/whole_run_takes_another_tables_deposit.py)
- [`replace_withdraws_another_run_of_the_file`](../../checks/probes/removals/replace_withdraws_another_run_of_the_file.py)
- [`curators_commands_follow_a_model`](../../checks/probes/removals/curators_commands_follow_a_model.py)
