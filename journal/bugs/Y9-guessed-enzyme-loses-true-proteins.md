# Y9: The guess of the enzyme lost true proteins

Found by an independent tester of the last fixes. It came from [the fix of I4](I4-proteins-are-claimed-without-evidence.md), and [that of Y3](Y3-short-pieces-lose-true-proteins.md) missed it. It was never released.

## How it showed

A protein whose one identified peptide had eight residues, cut rightly at both ends, was in no group. That happened with LysargiNase, and with a Glu-C file beside a larger tryptic one.
The probe is `lysarginase_loses_true_proteins`, and `file_of_another_enzyme_loses_true_proteins` stages the second case.

## Cause

A first residue counted as a site only if it began half of the peptides, but LysargiNase cuts before both K and R. And the enzyme was guessed once for all files.

## Fix

K and R count together towards that half, and each is a site if it begins a tenth. So Lys-N gains no site before R.
Each file also gets a guess of its own, which counts only for that file's peptides. The guess from all files stays, because a small file says nothing about its enzyme. No piece that was evidence ceases to be.

## Tests

`identify/tests/proteins.rs` has `lysarginase_cuts_before_both_its_residues_and_lys_n_before_one` and `a_files_enzyme_counts_for_that_files_peptides_alone`.

## What is left

The enzyme is still a guess, and [Y10](Y10-second-enzyme-in-a-file-is-missed.md) says what it missed.
