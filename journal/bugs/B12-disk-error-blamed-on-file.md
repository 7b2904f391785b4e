# B12: a disk's passing error was blamed on the file

Found by the testers of 8bd944f.

## How it showed

While the folder for temporary files was unusable, `lab watch` left a sound run "until it changes" (`checks/probes/watch/watch_drops_run_after_passing_fault.py`).
A lab that had no room to unpack a blib library answered 400 (`checks/probes/readers/full_disk_blames_blib.py`).

## Cause

The readers turned every error into text, and their callers took whatever was not the lab's fault for the file's. `lab watch` did so too when it first
examined a file.

## Fix

The readers mark an error of the operating system, or of SQLite's disk, as `FileError::Disk` or `Problem::of_disk`. A lab answers it with 503. `lab watch` examines
such a file again, holds back the run whose table it may be, and repeats a failed deposit after a pause that grows to 30 s. Other files go first meanwhile.

## Tests

`an_error_of_the_disk_is_not_blamed_on_the_file` in `crates/formats`; `a_blib_library_is_not_blamed_if_there_is_no_room_to_unpack_it` in `custody/disks.rs`;
`a_run_is_deposited_once_a_fault_of_this_machine_has_passed` in `operating/watched_folder.rs`; and the tests in `watch/folder.rs` and `watch/agenda.rs`.

## Cost

A file that can never be read is tried for ever.

## Review

`lab watch` was given a cut gzip file, an empty file, a named pipe, a folder, a dangling link and a loop of links. It named each once, tried only the links again, and deposited the sound run.
