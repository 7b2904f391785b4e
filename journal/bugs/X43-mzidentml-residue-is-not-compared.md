# X43: The residue that an mzIdentML's modification named was not compared

An independent tester of the readers' fixes found it. 0.3.0 has it too.

## How it showed

`location="3" residues="S"` on LVTSELGEFAK was saved on the threonine (FILE-6). It is [X34](X34-listed-letter-is-not-compared.md) in another reader.

## Cause

`residues` was never read.

## Fix

A match is faulty if `residues` lists letters, and the residue at `location` is not among them. Nothing is compared at a terminus, for `.`, for the letters B, J, X and Z, or in a peptide with a substitution.

## Tests

`an_mzidentmls_site_must_have_a_residue_that_it_names`, and the probe `mzidentml_residue_is_not_compared`.

## Cost

Such a file must be corrected. With `--skip-invalid`, a wrong position that happens to have a listed letter is still saved.
