# F456: Comet's cysteinylation was read as an oxidation

Found by a tester of an earlier fix.

The fix of [F425](F425-whole-mass-taken-for-a-rare-shift.md) caused it.

## How it showed

A PIN with `C[119.0041]` was refused, since `C[Oxidation]` did not fit its precursor. 8bd944f deposited it as `C[Cysteinyl]`.

## Cause

Comet writes shifts without a sign, and 119.0041 is also the whole mass of an oxidised cysteine. Oxidation is usual there, so it came first.
The same happened to `K[156.0899]`, which is ValGly as a shift, and a formylated lysine as a whole mass.

## Fix

These two shifts come first again (`ROUTINE_SHIFTS` in `peptide/unimod.rs`).

## Tests

`a_routine_shift_needs_no_sign` in `original_rules.rs`, and `checks/probes/readers/comets_cysteinyl_is_read_as_oxidation.py`.

## Cost

The two spellings have two meanings each. A file that means the whole mass needs a name or a signed shift, as with 8bd944f. Without them the entry does not fit its precursor, and is refused.
