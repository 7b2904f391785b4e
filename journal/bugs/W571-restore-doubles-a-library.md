# W571: One restore of the directory could double a library

Seed 43,694,931 of `no_scan_is_saved_again_unasked` showed it at e8c0a13a. We first took it for an allowed adoption.

The directory recorded a library, and went back before that had a receipt. Another node gave the number to a file with the same scans, and rightly asked nothing. The first node then adopted its file beside that one.
A command or a watcher may have sent both, and those ask before they double a scan.

## Cause

[W340](W340-displaced-file-revives-a-run.md) let no live deposit be the rival of a file that was sent as it is. That was for the sake of a plain upload with a receipt, but it held for every such file.

## Fix

The exception holds only in a lab that has had a loss. In any other, the file has had no receipt that anybody knows of, and waits for its curator as a run does.

## What stays

[W572](W572-library-is-adopted-beside-its-copy.md) is the case that the exception still covers.

## Tests

`a_library_that_has_had_no_receipt_is_not_adopted_beside_a_copy`.
