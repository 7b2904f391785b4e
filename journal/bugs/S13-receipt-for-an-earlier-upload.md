# S13: a receipt stands for an earlier upload's entries

Found by an independent tester of storage. Release 0.3.0 has it.

## How it shows

While the directory is paused, a deposit with a mistaken `--column` fails. The curator corrects the flag and adds `--replace`. The command exits with 0, and 49 of the 50 saved spectra have the mistaken peptides.
Two curators who send two readings at once meet it too.

## Cause

A file that had no number yet was confirmed as it was, whatever the new upload had in it.

## Fix

One pure function, `judge_upload` in `lab/machine/verdict/`, now answers every upload. It took the place of three that each decided a part.
If an unnumbered upload has other entries, the node finishes that one first, and judges the new one again. That then replaces it, or gets the question about other flags.

The earlier file cannot simply be overwritten, since its record may be on its way to the directory. So the mistaken reading takes a number, and is searched until its replacement is published.

## Tests

`an_earlier_upload_with_other_entries_is_never_confirmed` in `lab`, and the probe `receipt_for_an_earlier_uploads_entries`.
