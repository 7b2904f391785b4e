# US15: A corrected table in a watched folder can only double the run

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** After a run has got its labels, correct its table in the folder. A first table in which nothing passed the cut counts as labels too.
- **Got.** It is held as "the same run as deposit 10 (WITHDRAWN or retired), deposit 11", though 10 is only its own unlabelled reading, which nobody took back. `lab approve` cannot replace. It saves a second deposit with no warning in the receipt, and the wrong labels stay searched.
- **Breaks.** Nothing: lab-watch.md says "the lab has both". But the alarm for a real withdrawal now sounds for every such run.

## Fix

A whole run's new table is held as a replacement of the watcher's own deposit, and the approval names that one. Its earlier readings raise no alarm.

## Cost

To keep both readings, use `deposit --beside`.

## Tests

- [`corrected_table_can_only_double_the_run`](../../checks/probes/watch/corrected_table_can_only_double_the_run.py)
