# B1: MS2PIP 4's libraries got modifications on the wrong residue

Found by the testers of 8bd944f.

## How it showed

`VDGS[Phospho]SPEELLR` was saved as `VDGSS[Phospho]PEELLR`, without a word (`checks/probes/readers/msp_modification_lands_on_wrong_residue.py`).
A modification of the N-terminus likewise moved to the first residue.

## Cause

NIST counts the positions of `Mods=` from 0, and MS2PIP 4 from 1. Each entry tried 0 first, which also fits wherever the next residue is the same letter.

## Fix

Each entry is read both ways. If only one way fits, that is evidence about the file. If both fit and give different peptides, the entry is held back until the next
entry that gives evidence, for at most 32 MiB (`formats/src/msp/counting.rs`). It is then judged by all evidence so far and by its own tool's mark. If there is
none, or the file counts both ways, it is refused.

## Tests

`formats/tests/formats/counting.rs`. All five fail without the fix.

## Cost

- An entry with modifications is parsed twice. A small library without evidence or marks is refused, until its names show the modifications.
- Saved deposits keep their wrong peptides. Withdraw such a library, and deposit it again with a changed byte, such as a blank line at its end.
- A restore of such a deposit from its file gives the same wrong peptides, since a number never changes its content ([F69](F69-restore-changes-old-peptides.md)).
- With `--fixed-modification` the rewritten file has other bytes now, but the command still finds the old deposit ([F196](F196-rewritten-deposit-is-not-restored.md)).

## Review

A list of only position 0 was still guessed, so `1/0,K,Acetyl` became `K[Acetyl]` in a file that may have meant `[Acetyl]-K`. It is now refused like any other, unless
the modification makes no sense on the terminus (`position_0_is_refused_too_where_it_could_be_the_residue_or_the_terminus`). One row of `listed_modifications_find_their_sites`
required that guess, and now has NIST's parentheses.

`lab watch` of 8bd944f deposited such a library with `--fixed-modification`. After the upgrade its bytes differ, and `lab watch` left it, as it should.

The changed restore was reproduced (`checks/probes/upgrades/restore_changes_an_old_deposits_peptides.py`), and is fixed as F69.
