# R5: A joined FASTA file merged two proteins

It was found by an independent tester of files.

## How it showed

The first file had no last line break. The second protein's peptides were credited to the first.

## Cause

`read_fasta` dropped a `>` inside a line, and kept the header's letters as residues.

## Fix

A `>` among residues is an error that names the cure.

## Tests

`a_header_inside_a_line_is_never_taken_for_residues`, and one case. It is staged by `run_cases.py`.

## Cost

None.
