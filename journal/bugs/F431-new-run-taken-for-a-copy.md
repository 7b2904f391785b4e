# F431: `lab watch` took a new run for the copy of an old one whose name it once had

Found by a tester of the clients' fixes. The fix of [F360](F360-renamed-copy-revives-a-run.md) caused it.

## How it showed

`qc.mgf` was deposited and cleared away. A new run waited as `qc.mzML`, was renamed, and got its table. It was left for good, as "deposit 1 already"
(`checks/probes/watch/watch_takes_a_new_run_for_a_copy.py`).

## Cause

A former name was enough to make a file a copy, even if nothing of the old run was in the folder by then.

## Fix

The rule of [F430](F430-renamed-run-in-another-format.md) asks that the files lay side by side. A former name counts for a repeat only if the file has also come with the very table
that was deposited. For a withdrawal it still counts alone, as the guide promises.

The same fix had read the state's file again for every run that it left, so a start took time by the square of their number. It is now read once for each plan.

## Tests

`a_new_run_that_waited_under_an_old_name_is_deposited_under_its_own` in `operating/watched_folder.rs`.

## Cost

A copy that comes only after its run has gone, and gets both a new name and a new table, was deposited. That was [F480](F480-late-copy-taken-for-a-new-run.md).
