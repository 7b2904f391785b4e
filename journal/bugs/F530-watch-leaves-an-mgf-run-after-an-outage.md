# F530: `lab watch` left an MGF run for good if it came while the lab was down

Found by a tester of the clients.

## How it showed

`run7.mgf` came while the lab was down, and its table came before the lab was back. The run was named as "sent with other files", and never deposited (`checks/probes/watch/watch_drops_mgf_run_after_outage.py`).

## Cause

An MGF without a table is sent as a library. That upload had no answer, so it held the run back ([B11](B11-watch-deposited-a-run-twice.md)), and nothing sent it again to get the lab's refusal.

## Fix

When an upload without an answer holds a run back, `lab watch` looks for that upload's files among those of the run, by their content, and sends them again with all the usual checks.
After a refusal, the run is deposited with its table. After a receipt, it stays as it was saved.

## Tests

`uploads_without_an_answer_are_settled_although_their_runs_have_other_tables_now` in `operating/watched_folder.rs`.

## Cost

The run's files are read once more for each of its tables, only in that case. If the earlier files or flags are gone, the run is still left and named, as B11 requires.
