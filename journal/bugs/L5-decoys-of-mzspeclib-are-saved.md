# L5: Decoys of a blib and of an mzSpecLib were saved as targets

It was found by an independent tester of the clients.

## How it showed

The receipt counted no decoy for a blib entry whose only protein was a decoy, for the mark that HUPO-PSI's converter writes for a dlib's decoy, or for a decoy origin that a second origin followed.

## Cause

The blib's proteins were not read. The reader of mzSpecLib took a term as a value for "no", and let the last origin win.

## Fix

[R1's fix](R1-decoys-of-predicted-libraries-are-saved.md) covered the blib, and missed the others, since it looked only at proteins. A kind of decoy now means yes, and no later attribute takes a mark back.

## Tests

`an_mzspeclibs_decoy_may_name_its_kind_or_a_second_origin`. It is staged by `blib_and_mzspeclib_decoys_are_saved.py`.

## Cost

None.
