# B1: MS2PIP 4's libraries got modifications on the wrong residue

## How it showed

`VDGS[Phospho]SPEELLR` was saved as `VDGSS[Phospho]PEELLR`, without a word (`probes/msp_modification_lands_on_wrong_residue.py`).
A modification of the N-terminus likewise moved to the first residue.

## Cause

NIST counts the positions of `Mods=` from 0, and MS2PIP 4 from 1. Each entry tried 0 first, which also fits wherever the next residue is the same letter.

## Fix

Each entry is read both ways. If only one way fits, that is evidence about the file. If both fit and give different peptides, the entry is held back until the next
entry that gives evidence, for at most 32 MiB (`formats/src/msp/counting.rs`). It is then judged by all evidence so far and by its own tool's mark. If there is
none, or the file counts both ways, it is refused. One case is still taken without evidence: a list that has only position 0, which NIST uses for the first residue and its terminus alike.

## Tests

`formats/tests/formats/counting.rs`. All five fail without the fix.

## Cost

- An entry with modifications is parsed twice. A small library without evidence or marks is refused, until its names show the modifications.
- Saved deposits keep their wrong peptides. Withdraw such a library, and deposit it again with a changed byte, such as a blank line at its end.
- The directory does not record which release read a deposit. If a lab loses every copy of such a deposit and restores it from the file, it gets the right peptides
  under the old number. If entries would now be refused, it gets the old reading, so that the count stays.
- With `--fixed-modification` the rewritten file has other bytes now. Restore such a deposit with the command of the release that made it.
