# F92: a replica that was often restarted kept every record in memory

Found by the reviewer of an earlier fix.

## How it showed

In the review of [E5](E5-directory-outgrows-memory.md), by reading. At 10,000 deposits a day, a replica that is restarted every week never left a volume to its file,
so its memory and its snapshots grew as they had before.

## Cause

A volume stays in memory for 262,144 revisions after its file was written. Each start wrote the files again, and began that count anew.

## Fix

A replica that starts leaves a volume to its file at once, if that has the very same records and is over six hours old.

## Tests

`a_replica_that_often_restarts_still_leaves_volumes_to_their_files` in `directory/src/tests/sealed_records.rs`.

## Cost

The rule trusts the file's date. If the clock jumps ahead, a copy that is being made across that restart may lack files, which the labs give back.
A replica that never runs for six hours still gains nothing.

## Review

It was reviewed by reading, and nothing was found. The file is compared record by record, names included, so one of an abandoned history or with a withdrawn name is written anew.
A file that cannot be read, or whose date is in the future, counts as new. No entry's outcome depends on whether a volume is in memory.
