# F607: a deposit of a build from 22a85c56 to 270cb5cb may not be restored from its file

Found by a tester of the fix of [F531](F531-decoys-with-a-comma-are-deposited.md), which is one of its causes.

## How it shows

A build of 270cb5cb took a library with `PROTEIN=rev_P1 heat shock, mitochondrial`, or `REV_HV1H2`. The lab lost its disk, and the same file now gets 409:
"this file is deposit 61 of 2 spectra, but this release reads 1 in it; restore it with the release that took it". The tester's other 63 deposits were restored, and so were all 66 of 8bd944f.

Only the count is compared, so a library that gains as many entries as it loses would be restored with other entries.
A run whose table is now read in another way gives other bytes, and becomes a new deposit.

## Cause

Later fixes of the readers changed the corrected rulebook, which those builds had already recorded for their deposits.

## Fix

There are no rulebooks any more. A record has a digest of its deposit's entries, and a file restores the deposit only if it gives that digest. Otherwise it is refused,
and `deposit --replace` makes a new deposit and withdraws the old one. [The design](../corrected-readers.md) says what is proved for records without a digest.

So the tester's deposit is still not restored from its file, on purpose. Its entries can no longer change, and one command mends the lab.

## What has no fix

An unreleased build recorded the same bit as 0.2.0. If its deposit was lost before the upgrade, so that no digest could be taken from the log, and if 0.2.0
would find as many entries in the file but other ones, then the restore changes them. Nothing that is left could tell.

## Tests

`a_number_keeps_its_entries_even_after_the_directory_was_restored` and `a_digest_that_was_taken_from_the_log_outlasts_the_disk` in `custody/old_deposits.rs` each have a deposit with as many
entries as its file gives, but another peptide. `formats/tests/formats/revision.rs` fails when a reader changes. `checks/probes/upgrades/deposit_of_an_earlier_build_is_not_restored.py` has the tester's scene.
