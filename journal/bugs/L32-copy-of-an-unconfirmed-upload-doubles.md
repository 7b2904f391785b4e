# L32: A copy of an unconfirmed upload is saved unasked

An independent tester of the curators' fixes found it. It is a gap in [the fix of K5](K5-copy-by-hand-is-a-second-deposit.md).

## How it shows

With the directory away, `deposit a.mgf` fails, and the curator tries `a.mgf.gz`. Both get numbers when it returns.

## Cause

A new file is compared only with those that have a number.

## Fix

The command's file is also compared with the node's uploads that have no number yet. A whole copy gets 503 until the first has its number, and then the usual question.
It is not compared with an unfinished replacement, which may never get a number, or with an upload that only another node has.

## Cost

While a node holds such uploads, it reads the command's file once more for each.

## Tests

`a_copy_of_an_upload_without_a_number_is_not_kept`, and the probe `copy_of_an_unconfirmed_upload_doubles`.
