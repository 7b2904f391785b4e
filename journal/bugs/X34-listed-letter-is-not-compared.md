# X34: A modification was saved on another residue than the one that its list named

An independent tester of clients and files found it.

## How it showed

A table had lists like FragPipe's `3S(79.9663)`, but counted from 0. Each modification was saved on the residue before the one that it named (FILE-6).

## Cause

The letter was never compared with the peptide. NIST's and Proteome Discoverer's are, and Comet's is no residue.

## Fix

An item whose letter is not the residue at its position is faulty.

## Tests

`a_listed_site_must_have_the_residue_that_it_names`, and the probe `listed_letter_is_not_compared`.

## Cost

Such a table must be corrected. With `--skip-invalid`, a row whose wrong position happens to have the same letter is still saved.
