# F69: restoring an old deposit from its file can change its peptides

**It is open, and has a fix left to try.**

## How it showed

A library was deposited before the fixes of [B1](B1-modification-on-the-wrong-residue.md) and B15. Its lab lost its only disk, and the curator sent the file again.
The deposit kept its number, but `VDGSS[Phospho]PEK` had become `VDGS[Phospho]SPEK`. The new peptide is the right one, yet a number must never change its content.

## Cause

The directory records a deposit's digest and its count of spectra, and not the rules that read it. Those two fixes changed the rules. We keep them, since they end a wrong result that needed no fault at all.

## The fix to try

1. A log file says which rules read it. Files of format 1 mean the old ones.
2. The deposit's record carries that too, taken from the log file, so that it outlasts a lost disk and a restore of the directory.
3. The readers keep the old rules for restores. `Doubts::Ignore` has the old counting already, but the old choice among isomers must be passed down to `unimod::by_mass`.

Until then the receipt of such a restore has a warning, which is no fix.

## Tests

`probes/restore_changes_an_old_deposits_peptides.py` shows it, and is expected to fail.
