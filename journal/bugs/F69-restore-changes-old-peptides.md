# F69: restoring an old deposit from its file could change its peptides

Found by the reviewer of an earlier fix.

## How it showed

A library was deposited before the fixes of [B1](B1-modification-on-the-wrong-residue.md) and B15. Its lab lost its only disk, and the curator sent the file again.
The deposit kept its number, but `VDGSS[Phospho]PEK` had become `VDGS[Phospho]SPEK` (`checks/probes/upgrades/restore_changes_an_old_deposits_peptides.py`). The new peptide is the right one,
yet a number must never change its content.

## Cause

The directory recorded a deposit's digest and its count of spectra, and not the rules that read it. Those two fixes changed the rules. We keep them, since they end a wrong result that needed no fault at all.

## Fix

The fix below has since been replaced by [digests of the entries and the sources](../corrected-readers.md). [changed-tests.md](../changed-tests.md#corrected-readers) names the tests that took over.

A deposit keeps its rules for good, and a restore reads the file by them. New deposits get the corrected rules.

- `formats/src/rulebook.rs` holds all that differs: zero bytes, a doubtful last entry, the counting of `Mods=`, the choice among isomers, and two limits on a peptide's notation.
- A log file's format names its rules: 1 the original ones, and 2 the corrected ones. A file that is recorded only after the upgrade therefore gets the right record.
- A record's count of spectra is below 2^32, and the next bit now names the rules (`Reading` in `directory/src/records.rs`). So every old record names the original rules as it stands, and no
  log, snapshot or volume is converted. The rules travel wherever the count does: into the ledger, to peers, and back into a restored directory or a lost volume.

The warning in the receipt is gone, and so is its test. [F145](F145-two-readings-of-one-file.md) was found on the way.

## Tests

`each_deposit_is_restored_by_its_own_rules_even_after_the_directory_was` in `custody/old_deposits.rs`, and `formats/tests/formats/original_rules.rs`. The two older tests of restores moved
to the first of these files, and now stage their old deposit with the original rules.

A mesh of 8bd944f was also given the real files, cut and zeroed copies of them, and made-up libraries, and took 175. It was upgraded, its lab's disk was wiped, and the files were sent again.
Every block of entries came back the same to the byte, though 80 of the files are read differently, or refused, as new deposits.

## Cost

- New log files have format 2, and the ledger's line for a new deposit ends in `corrected`. A record takes up to four more bytes.
- A restored deposit has its wrong peptides again. [B1](B1-modification-on-the-wrong-residue.md#cost) says how to replace it.
- Unreleased builds between the fix of B1 and this one used the corrected rules and recorded nothing. Their deposits are restored by the original rules if those give the recorded count,
  and else by the corrected ones. So a restore can still change such a deposit's peptides, and nothing in its record could tell.

## Review

Every use of the count was read. Sums, lists and the limit all take it without the bit, a lab that sets a higher bit is refused, and no running hash covers it.
With the original rulebook switched off, the tests of restores fail. Labs of several nodes were still at fault ([F145](F145-two-readings-of-one-file.md#review), [F195](F195-number-given-to-a-second-reading.md)).
A file that the command rewrites before it sends it was not covered ([F196](F196-rewritten-deposit-is-not-restored.md)).
