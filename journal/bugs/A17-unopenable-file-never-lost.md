# A17: a log file that could not be opened never counted as lost

Found by the testers of 8bd944f.

## How it showed

With a file of `log/` that could not be opened, a lone lab stayed healthy with no copy of the deposit. A replica never fetched its peer's copy, and
sending the file again got 503 for ever. `checks/probes/storage/unopenable_file_is_never_lost.py` shows it.

## Cause

Every failure to open a file was taken for a passing want of descriptors, and was not even noted. Only a failed read counted.

## Fix

A failed open counts as a failed read does: the file is tried every 20 s, and is lost after a minute. Only a want of descriptors or memory
(`EMFILE`, `ENFILE` and `ENOMEM`) tells nothing about the file. The check of the log tries such a file again after 20 s too, where it used to wait for a day.

## Tests

`a_file_that_cannot_be_opened_for_a_minute_is_lost_and_a_new_copy_mends_it` and `a_want_of_descriptors_or_memory_changes_nothing`, in
`library/src/log/mod.rs`.

## Cost

A lab whose files have the wrong owner for a minute is now `damaged`, until they can be opened again.

## Review

The probe passes. A log that is removed altogether was still not noticed for a day: [F50](F50-removed-log.md).
