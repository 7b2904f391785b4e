# J18: A rev gene of GenBank is taken for a decoy

An independent tester of the clients found it. It came from [the fix of R1](R1-decoys-of-predicted-libraries-are-saved.md), and is not in 0.3.0. The fix of J2 missed it.

## How it shows

A library's target whose protein is named like `K03455_rev` is left out as a decoy.

## Cause

`is_decoy_in_library` takes GenBank's accessions of six characters for UniProt's. There, only O, P and Q may be followed by two digits.

## Fix

After any other letter, two digits now rule out UniProt.

## Cost

As in 0.3.0, a true decoy of that shape with no other mark is saved.

## Tests

The probe `genbank_rev_gene_is_taken_for_a_decoy` stages it. The quick test is `a_protein_called_rev_is_a_target_in_a_library`.
