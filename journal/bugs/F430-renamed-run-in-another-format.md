# F430: `lab watch` revived a withdrawn run that was renamed and got another format

Found by a tester of the clients' fixes.

## How it showed

`x.mgf` was deposited, withdrawn and renamed `y.mgf`. Then `y.mzML` was put beside it, and `lab watch` deposited that. Without the withdrawal,
it was a second deposit of the run
(`checks/probes/watch/watch_revives_renamed_run_in_another_format.py`).

## Cause

The fix of [F360](F360-renamed-copy-revives-a-run.md) went from a file to its names, and never on to the other files of those names.

## Fix

A run is all the files that have lain side by side under one name, directly or through a third. `lab watch` notes that before it sends or leaves any of them
(`watch/copies.rs`), and a run waits until its other formats have settled.

- A run is withdrawn if a deposit is that was sent of any of these files, under any of their names, or of any file that was read under its present name.
- It is a repeat if another of these files was deposited. Two files that have had the very same name are not copies: one took the other's place.

[F461](F461-new-runs-tied-to-an-old-file.md) and [F462](F462-run-that-was-not-read-is-revived.md) corrected this rule.

## Tests

`a_renamed_run_is_known_when_another_format_is_put_beside_it` in `operating/watched_folder.rs`, `a_run_waits_until_its_other_formats_have_settled` in `watch/pairing.rs`,
and `a_file_is_a_copy_by_its_neighbour_or_its_table_but_not_by_a_former_name_alone` in `watch/state/tests.rs`.

## Cost

- The state's file has version 3. Earlier ones are read.
- A run that lies there in several formats is read once more for each plan that has a new step for it, even if it only waits for its table.
