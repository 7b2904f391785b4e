# F362: `lab watch` that started before its share deposited a run again

Found by a tester of the clients.

## How it showed

After a reboot, `lab watch` started on an empty mount point, and the share with the runs and the state's file came later. The first run that it judged
was deposited a second time, with a table that it had passed over. If that run was withdrawn just before the share came, it was public again
(`checks/probes/watch/watch_starts_before_its_share.py`).

## Cause

The state in memory was merged with its file only when something was saved. The question whether the run was sent before came a few lines earlier,
so it was put to an empty state, and the lab's list was not fetched.

## Fix

The state's file is read again after a run's files are read, and before any question about the run.

## Tests

`a_state_that_comes_with_its_share_is_read_before_the_first_run_is_judged` in `operating/watched_folder.rs`.

## Cost

One more reading of the state's file for each run.
