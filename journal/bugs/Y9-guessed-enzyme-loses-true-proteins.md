# Y9: The guess of the enzyme loses true proteins

Found by an independent tester of the last fixes. It came from [the fix of I4](I4-proteins-are-claimed-without-evidence.md), and [that of Y3](Y3-short-pieces-lose-true-proteins.md) missed it. It is not in 0.3.0. It is open.

## How it showed

A protein whose one identified peptide had eight residues, cut rightly at both ends, was in no group. That happened with LysargiNase, and with a Glu-C file beside a larger tryptic one.
The probe is `lysarginase_loses_true_proteins`, whose argument `mixed` stages the second case.

## Cause

A first residue counted as a site only if it began half of the peptides, but LysargiNase cuts before both K and R. And the enzyme was guessed once for all files.
