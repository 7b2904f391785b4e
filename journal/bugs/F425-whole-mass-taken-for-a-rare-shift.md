# F425: a residue's whole mass was taken for a rare modification

Found by a tester of the clients.

## How it showed

A look-up of `Q[111.032]PEK` asked for `[Xlink:BuUrBu[111]]-QPEK`, and found no lab, although `Q[111]PEK` is `[Gln->pyro-Glu]-QPEK`. A deposit of it was refused, since it did not fit its precursor.

## Cause

A mass without a sign is a shift to Comet, and the residue's whole mass to others. The shift was tried first, and with three decimals against all of Unimod.

## Fix

By the corrected rules, a usual modification by either reading comes before a rare one (`from_mass` in `peptide/modification.rs`).

## Tests

`a_residues_whole_mass_is_taken_for_a_rare_shift` in `original_rules.rs` gives both readings.

## Cost

Such a rare shift now needs its sign or its name. Without them the entry does not fit its precursor, and is refused. [F456](F456-cysteinyl-read-as-oxidation.md) spares two routine ones.
