# F1000: A withdrawn deposit's context stays on a node's disk

Found by the promise check's rule CON-4, on seeds 92101 (7 times) and 92103 (4 times).

## How it shows

After the time allowed for erasing, a node's files still had the contexts of some withdrawn deposits. The rules for their log and index found nothing, and no answer showed those contexts.
On one node they were still there 78 s later, and more had joined them.

## Cause

A withdrawal writes the ledger anew, into `.ledger.XXXXXX`, and renames that. A node that was killed in between left the copy for good, and so did a write whose rename failed.
The copy had the contexts of all other deposits, and more of those were withdrawn as time went on. One episode of `bad_disks` (seed 93001) left 33 such copies on seven nodes.
The simulation could not see it, since its disk has no temporary files.

## Fix

The node deletes such copies when it has locked its folder, and after each rewrite. One fixed name for the temporary file would not do: a copy can have a context that the ledger never got, and its withdrawal then causes no rewrite.

## Tests

`a_withdrawn_context_does_not_stay_in_a_ledger_that_was_never_renamed` in `cli/tests/custody/contexts.rs`. A test in `net/src/file.rs` holds the pattern of names to the library's.
