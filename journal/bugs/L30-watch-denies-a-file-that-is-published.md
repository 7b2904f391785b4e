# L30: `lab watch` did not say that a deleted file might be saved

An independent tester of the curators' fixes found it. It came from [the fix of G16](G16-watch-sends-a-deleted-file.md), and was never released.

## How it shows

A file was deleted between its last byte and its receipt. The watcher said only that it was not sent any further, and the lab published it.

## Cause

Breaking the upload off throws its receipt away.

## Fix

The watcher says that the file may be saved, and how to withdraw it, as the guide does. That costs nothing. It still does not find out which happened.

## Tests

The probe `watch_denies_a_file_that_is_published`.
