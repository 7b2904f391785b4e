# J18: A rev gene of GenBank is taken for a decoy

An independent tester of the clients found it. It came from [the fix of R1](R1-decoys-of-predicted-libraries-are-saved.md), and is not in 0.3.0. The fix of J2 missed it. It is open.

## How it shows

A library's target whose protein is named like `K03455_rev` is left out as a decoy.

## Cause

`is_decoy_in_library` takes GenBank's accessions of six characters for UniProt's. There, only O, P and Q may be followed by two digits.

## Tests

The probe `genbank_rev_gene_is_taken_for_a_decoy` is expected to fail, and its control to pass.
