# B11: `lab watch` deposited a run twice

Found by the testers of 8bd944f.

## How it showed

A run's table was moved away, and the run was deposited again with a spare one (`checks/probes/watch/watch_deposits_run_twice_when_table_is_moved.py`).
A restart with a better table or other flags, a copy in another format, and a library that was gzipped in place did the same.

## Cause

The files that a run was deposited with were only preferred while they were there, and only until a restart.

## Fix

The state's file has digests of the names and the content of the files behind each deposit. Before other bytes are sent for a known run, the lab is asked which
of the earlier ones it has. If it has one, the run is left and named, unless one of the very files that were used has changed.

## Tests

`a_run_is_deposited_once_whichever_of_its_tables_remain` and `a_run_that_was_refused_for_want_of_a_table_is_deposited_with_it` in
`operating/watched_folder.rs`; `only_a_change_to_its_own_files_makes_a_run_new` in `watch/source.rs`; `a_file_of_version_1_still_knows_its_runs` in `watch/state/tests.rs`.

## Cost

The state's file has version 2, and version 1 is still read. Each file is read once or twice more. Another run that has an earlier run's name, in another
format, is left until it is deposited by hand.

## Review

An upload that got no answer can be recorded long afterwards, as when the lab's node starts again. If its table was swapped meanwhile, the lab's list did not show it yet, and the
run was sent a second time. The state now notes which uploads have had no answer, and such a run is left and named until its old files and flags are back
(`an_upload_without_an_answer_holds_back_its_run_with_any_other_table`). That also holds back a run whose first upload never arrived.
