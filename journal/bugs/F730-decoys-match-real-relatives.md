# F730: decoys matched real relatives, so a run could lose all its identifications

## How it showed

A real run had a little bovine albumin, and the labs had the human one. 35 decoys won with a confident margin. The run had 100 identifications where 179 were
possible, and none at all beside 6 million generated spectra.

## Cause

A decoy was the query with one more methylene. D to E, S to T, G to A and V to L add just that, so the decoy of a bovine peptide was a good spectrum of the human one.

## Fix

The shift is C4H6, by which no two residues differ, and a winning decoy's margin counts 1.2 times. `follow` searches again what it remembered with the old decoys.
[The journal](../relatives-and-variants.md) has the options.

## Tests

`no_substitution_makes_a_relative_into_a_decoy` in `identify/tests/variants.rs`, and `relatives_are_not_decoys` in `checks/probes/clients/identification.py`, which fails with 0.2.0.
