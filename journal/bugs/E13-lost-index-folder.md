# E13: a removed `index/` stopped all deposits, while `/healthz` gave 200

Found by the testers of 8bd944f.

This is one of several faults of E13.

## How it showed

Once `index/` was removed under a running node, every deposit got 503, for up to an hour, and for ever in a lab that was still empty.
`checks/probes/storage/lost_index_folder_stops_deposits.py` shows it.

## Cause

Only a start, and the scrub's repair of a file, made the folder. The same was true of `drafts/`, which only a start made.

## Fix

Whatever writes a file into one of the two folders makes the folder if it is absent. The scrub writes the index's other files again, as before.

## Tests

`deposits_go_on_when_the_index_or_the_drafts_are_removed_under_an_open_library`, in `library/src/tests/deposits.rs`.

Two tests staged a failing disk by removing one of the folders, and so required the bug: `a_failing_disk_refuses_new_files_and_keeps_the_index_searchable`
and `a_deposit_is_not_recorded_while_only_one_disk_can_take_it`. Each now puts a file in the folder's place, and asserts what it did before.

## Cost

One more system call for each upload. A new `index/` is covered by the lock on `data_dir`, and gets its own at the next start.
