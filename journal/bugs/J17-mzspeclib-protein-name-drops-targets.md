# J17: An mzSpecLib's targets are dropped for their protein name

An independent tester of the clients found it. It came from [the fix of J12](J1-decoys-and-targets-are-confused.md), and is not in 0.3.0. It is open.

## How it shows

An mzSpecLib's target with no accession is left out as a decoy if its `protein name` is like `REV_ARATH`, `Rev_HXB2` or `Decoy TRAIL receptor`.

## Cause

The reader judges that name, which is free text, by the rules for accessions.

## Tests

The probe `mzspeclib_protein_name_drops_targets` is expected to fail, and its control to pass.
