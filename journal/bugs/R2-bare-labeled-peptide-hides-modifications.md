# R2: Prosit's modifications were lost

It was found by an independent tester of files.

## How it showed

A deamidated peptide was saved as the plain one, and a library with any heavier modification was refused.

## Cause

The reader chose one column for the whole file. Spectronaut leaves labels out of `ModifiedPeptide`, and Prosit leaves everything out of `LabeledPeptide`.

## Fix

All columns of peptides are read, and the one that has the others' modifications gives the peptide. If none has, the entry is faulty, and the message names both. All of them also tell entries apart, since two isomers with one bare sequence were merged.

## Tests

`the_column_with_all_the_modifications_gives_the_peptide`, and two cases. It is staged by `run_cases.py`.

## Cost

An entry's peptide is parsed once for each column that differs.
