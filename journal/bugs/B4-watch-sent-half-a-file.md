# B4: `lab watch` deposited a half-written file

Found by the testers of 8bd944f.

## How it showed

While one upload waited for the lab, another file was exported anew. 2 of its 60 spectra were deposited (`checks/probes/watch/watch_deposits_half_written_file.py`).

## Cause

The command decided once for the whole folder which files had settled, and read each whenever its turn came. An upload also read the file in the folder
anew at every try, so a file could change under its own upload.

## Fix

A file's stamp is compared before and after it is read, and what is sent is a copy without a name. The stamp now has the time of the last change, which a
copying tool cannot set in advance. A plan that is over a second old is made again before the next deposit.

## Tests

`a_file_that_has_changed_since_the_plan_was_made_is_not_sent` in `watch/sending.rs`, and
`a_file_that_is_cut_and_deleted_while_its_upload_waits_is_not_sent` in `operating/watched_folder.rs`. Since G16, that no longer reaches the private copy.

## Cost

The folder for temporary files must have room for the largest library.

## Review

The probe was run again. A run whose table was completed later was deposited once and whole, and a change of its permissions added nothing.
