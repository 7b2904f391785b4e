# F531: a decoy was deposited if its protein had a comma, as all of MS-GF+'s have

Found by a tester of the clients.

## How it showed

MS-GF+ writes a protein as `XXX_name(pre=K,post=A)`, and has no column for decoys. Its decoys were saved as real peptides, without a warning. So was a library's decoy
whose description had a comma or a slash, such as "heat shock protein, mitochondrial" (`checks/probes/readers/msgf_decoys_are_deposited.py`).

## Cause

A list of proteins was split at every separator. `post=A)` and `mitochondrial` then counted as targets that share the peptide.

## Fix

Tables and libraries now share one way to split a list (`formats/src/proteins.rs`). In brackets or after a description, a piece begins a protein only if it looks like an accession.
A mark at an accession's end, as in `P1_REVERSED(pre=K,post=A)`, is seen too. The original rulebook splits as it did.

## Tests

`a_remark_on_a_decoy_is_no_second_protein` and `a_target_after_a_remark_still_shares_the_peptide` in `formats/tests/formats/decoys.rs`.

## Cost

A target whose name looks like prose, listed after a decoy's description, is taken for part of it. The entry is then left out, and counted among the decoys.
A deposit that already has such decoys keeps them until it is withdrawn and made anew.
