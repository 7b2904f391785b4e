# Y10: The guess of the enzyme missed a second one within a file

It was found by reading, as what [the fix of Y9](Y9-guessed-enzyme-loses-true-proteins.md) left. It came from [the fix of I4](I4-proteins-are-claimed-without-evidence.md), and was never released.

## How it showed

One file had Glu-C peptides among more tryptic ones. A protein whose only peptide was of Glu-C, and had eight residues, was in no group. The same held for another enzyme in a run of under ten peptides.

## Cause

A file was taken for tryptic alone if half of its peptides ended in K or R.

## Fix

A file may have several digests, and a short piece must have both its ends from one of them (`identify/enzyme.rs`).

- If ten peptides end in neither K nor R, their usual ends are a second digest, however many tryptic ones stand beside them. An end that a tenth of all peptides have may also pair with trypsin's, as in a double digest.
- Under ten peptides cannot tell. If one of them is not tryptic, the digest may be that of Glu-C, chymotrypsin, Asp-N or LysargiNase.
- A file that shows trypsin alone borrows no site from the other files.

To add the second enzyme's sites to trypsin's would bring back I4, since a tryptic peptide could then begin at any of them.
Our first rule did so for any end of a tenth of the peptides, which in a run of ten is a single stray.

## Tests

The probe `second_enzyme_in_a_file_loses_true_proteins`, and the last three tests of `identify/tests/proteins.rs`. The last assertion of `a_files_enzyme_counts_for_that_files_peptides_alone` demanded this bug, and now demands the groups.

## Cost

Three real tryptic sets have 3 of 176, 0 of 39 and 4 of 593 confident sequences with another end, so none gains a site. A large run may have ten such strays, and then a few more of their short pieces count.
A single piece of under nine residues that no enzyme cuts is still no reason to report a protein. Nothing tells it from the chance piece of I4.
