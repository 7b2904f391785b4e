# Y10: The guess of the enzyme misses a second one within a file

It was found by reading, as what [the fix of Y9](Y9-guessed-enzyme-loses-true-proteins.md) left. It came from [the fix of I4](I4-proteins-are-claimed-without-evidence.md), and is not in 0.3.0. It is open.

## How it shows

One file has Glu-C peptides among more tryptic ones. A protein whose only peptide is of Glu-C, and has eight residues, is in no group.
By the code, the same holds for another enzyme in a run of under ten peptides, and for a digest with no usual ends.

## Cause

`Enzyme::of` takes a file for tryptic alone if half of its peptides end in K or R.

## Leads

Counting every usual end beside trypsin's could bring back the false proteins of I4, so it needs measuring on real runs first. That has not been tried.

## Tests

The probe `second_enzyme_in_a_file_loses_true_proteins` is expected to fail, and its control to pass.
