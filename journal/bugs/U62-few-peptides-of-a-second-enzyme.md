# U62: A small file of two enzymes lost a true protein

Found by an independent tester of the clients. It came from [the fix of Y10](Y10-second-enzyme-in-a-file-is-missed.md), and was never released.

## How it showed

A file had nine Glu-C and nine tryptic peptides. A protein whose one peptide had eight residues, and was cut by Glu-C, was in no group, even beside a rich Glu-C file.

## Cause

Up to nine other ends were taken for strays, even if they were half of the file.

## Fix

If under ten peptides have another end, but those are over a tenth of all, they may be of any usual enzyme. That replaces the rule for runs of under ten peptides. Such a file also borrows the sites of the whole run.

## Cost

In a tryptic file of under 90 peptides with so many strays, a short piece counts if another usual enzyme cuts both its ends. We did not measure how often that happens.

## Tests

The probe `few_peptides_of_a_second_enzyme`, and `under_ten_peptides_of_a_second_enzyme_count_in_a_small_run` in `identify/tests/proteins.rs`.
