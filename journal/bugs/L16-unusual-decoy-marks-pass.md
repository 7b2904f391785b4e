# L16: A library's decoy was published if its mark was `1.0` or `T`

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

`DECOY=1.0`, `DECOY=T` and `DECOY=WAHR` passed for targets in MGF, MSP and mzSpecLib.

## Cause

The readers knew six words for a decoy, and took everything else for a target.

## Fix

These formats and dlib now share the marks of a table of matches. Any other word makes the entry faulty, unless it stands for a gap. The readers of 0.3.0 keep their six words, so that a lost deposit can be restored.

## Tests

The probe `unusual_decoy_marks_of_a_library_pass_for_targets` fails without the fix. The crate's test is `a_decoy_mark_is_understood_or_a_fault`.

## Cost

In an mzSpecLib, an entry with an unknown mark cannot be searched either.
