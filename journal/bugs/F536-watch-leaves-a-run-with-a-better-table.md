# F536: `lab watch` left a run for good if a better table came while the lab was down

Found by a tester of the clients.

## How it showed

A run was tried with Comet's table while the lab was down, and then Percolator's came. The run was never deposited, although all its files lay in the folder (`checks/probes/watch/watch_drops_run_when_better_table_comes_in_outage.py`).

## Cause

The plan turned to the better table, which the first upload held back, and nothing sent the first again.

## Fix

That of [F530](F530-watch-leaves-an-mgf-run-after-an-outage.md). The run is deposited with the first table, as it would have been without the outage.

## Tests

`uploads_without_an_answer_are_settled_although_their_runs_have_other_tables_now` in `operating/watched_folder.rs`.

## Cost

As for F530.
