# F607: a deposit of a build from 22a85c56 to 270cb5cb may not be restored from its file

Found by a tester of the fix of [F531](F531-decoys-with-a-comma-are-deposited.md), which is one of its causes. It is open.

## How it shows

A build of 270cb5cb took a library with `PROTEIN=rev_P1 heat shock, mitochondrial`, or `REV_HV1H2`. The lab lost its disk, and the same file now gets 409:
"this file is deposit 61 of 2 spectra, but this release reads 1 in it; restore it with the release that took it". The tester's other 63 deposits were restored, and so were all 66 of 8bd944f.

Only the count is compared, so a library that gains as many entries as it loses would be restored with other entries.
A run whose table is now read in another way gives other bytes, and becomes a new deposit.

## Cause

Later fixes of the readers changed the corrected rulebook, which those builds had already recorded for their deposits.

## Why it is open

It needs a third rulebook. A deposit's rules are one bit of the directory's record, and are also in the ledger's file, the log's header and the protocol between a lab's nodes.
All four would change, and there was no time to test that. It was not tried. The fixes stay, since without them decoys and wrong peptides are saved without a word.

Restore such a deposit with the build that took it, or withdraw it and deposit the file anew.

## Tests

`the_corrected_rules_read_a_library_as_they_first_did` in `formats/tests/formats/decoys.rs` is expected to fail.
So is `probes/deposit_of_an_earlier_build_is_not_restored.py`, which is staged only if `SPECTRAMESH_OLD` names a build of 270cb5cb.
