# U79: The residues around `(K)PEPK(A)` were read as modifications

An independent tester of clients and files suspected it, and a test confirmed it.

## How it showed

Spectrum Mill and Scaffold write a peptide's neighbours in brackets. A library saved `(K)DEFTYK(A)` as `[Lys-loss]-DEFTYK[A]`, since the unknown `A` kept its mass from being checked. A table of such matches was refused for its ions.

## Cause

Any bracket was a modification, and Unimod has `-K` as a name for the loss of lysine.

## Fix

If a peptide both begins and ends with one residue or a dash in round brackets, those are its neighbours. Such an entry is marked as read anew, and `Readers::Of030` reads it as before, so a lost library of 0.3.0 is still restored.

## Tests

`a_terminus_gets_its_own_modification_in_every_format`, and the probe `flanks_are_read_as_modifications`.

## Cost

A bracket at one end alone is still a modification. Files with this notation must be sent again with `--replace`.
