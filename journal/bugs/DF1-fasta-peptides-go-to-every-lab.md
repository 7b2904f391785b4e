# DF1: `identify --fasta` sends the file's peptides to every lab

Found by a reading of the defaults of 0.5.0.

## How it shows

`identify --fasta` sends the file's peptides to every lab, with no way to stop it, although `variants.md` says that the file never leaves.

## Cause

The command looks the file's peptides up, to learn which of them labs hold.

## Fix

The look-up takes `--look-up-proteins`, or `look_up_proteins=True`. Without it a protein that no hit is of is `not_searchable`, and its reason names the flag.

## Tests

- `test_the_labs_get_no_peptide_of_the_fasta_file_unless_that_is_asked_for` in `python/tests/test_study.py`

## Cost

A script that wants `not_detected` for such proteins must add the flag.
