# J17: An mzSpecLib's targets were dropped for their protein name

An independent tester of the clients found it. It came from [the fix of J12](J1-decoys-and-targets-are-confused.md), and is not in 0.3.0.

## How it showed

A target with no accession was left out as a decoy if its `protein name` was like `REV_ARATH`, `Rev_HXB2` or `Decoy TRAIL receptor`.

## Cause

The reader judged that name, which is free text, by the rules for accessions.

## Fix

In a field of names, in any format, what looks like a mark is none if it begins a real protein's name. Tools also put accessions there, so `REV_P02769` and `rev_P1` still mark decoys.

## Tests

The probe `mzspeclib_protein_name_drops_targets` fails without the fix. The crate's test is `a_proteins_name_is_no_mark`.

## Cost

A decoy whose only mark is `REV_` before five capitals or digits, in such a field, passes for a target.
