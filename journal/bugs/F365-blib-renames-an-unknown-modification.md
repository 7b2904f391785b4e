# F365: a blib's unknown modification was saved as a usual one near it

Found by a tester of the clients.

## How it showed

A blib had K+100.0524, which Unimod lacks. It was saved as `K[Succinyl]`, which is 100.0160, without a warning.

## Cause

A blib gives each mass twice: rounded in the sequence, and exactly in a table. The rounded one was named after a usual modification near it,
and a known modification in the sequence replaced any unknown one in the list. That rule was meant for the unknown names in `Mods=`.

## Fix

By the corrected rules, a listed mass gives way to the sequence's name only if the two agree to the digits written (`add_listed` in `peptide/mod.rs`).
That also holds where the list is shorter than the sequence's, and for the lists in tables.

## Tests

`a_rounded_mass_names_an_exact_one_that_unimod_lacks` in `original_rules.rs` gives both readings. `checks/probes/readers/blib_renames_an_unknown_modification.py` is the first case.

## Cost

A list of average masses, such as 57.0513, now gives unknown modifications, with a warning. An old deposit keeps its names.
