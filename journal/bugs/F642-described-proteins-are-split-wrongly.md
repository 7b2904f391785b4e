# F642: after a decoy's description, a decoy can pass for a target, or a target be left out

Found by a tester of the fix of [F608](F608-shared-target-is-taken-for-a-decoy.md). It is what is left of that bug and of [F531](F531-decoys-with-a-comma-are-deposited.md).

## How it shows

- The match of `rev_Q9P2W7 glucuronyltransferase, B3GAT1` or `rev_P1 hypothetical protein;Rv0001 homolog` is saved, and searches return it. The fix of F531 had ended that, and the fix of F608 brought it back for these shapes.
- The match of `rev_b0002 thrA, b0001 thrL` is left out as a decoy's, although a target shares it. So it is with `YAL001C` or `ENSP00000354587` after the comma. The fix of F531 caused that.

## Cause

A comma or a semicolon may part two proteins, or go on with a description. `proteins_in` in `formats/src/proteins.rs` guesses by the shape of the next word, and the gene `B3GAT1` has the shape of a UniProt accession.

## What was tried first

A closer rule for UniProt's accessions was tried, and kept: the gene `S100A8` is no longer taken for a target, and the isoform `P02769-2` now is.
No rule of shapes can do the rest. `B3GAT1` is a well-formed accession, and `rev_P1 hypothetical protein;Rv0001 homolog`, a decoy, has the shape of `rev_P1 kinase;Rv0001 albumin`, which a target shares.

A row that is in doubt could be made a problem instead. That was not tried, for lack of time: it needs a third verdict in the readers of tables and of three kinds of library, and would refuse lists that are read rightly today.

## The fix

The third verdict was added, and the rules of shapes were deleted. If a decoy's description goes on, after a separator, with a word that has a digit or an underscore, the entry is faulty.
For a table, `--protein-separator` settles it. A library must list only accessions, or lose those entries with `--skip-invalid`. That is the cost: a few libraries that were read rightly now get an error.
A target whose name has only letters is still taken for part of the description before it, and its match is reported as a decoy.

## Tests

`checks/probes/readers/decoy_with_a_gene_name_is_deposited.py` and `checks/probes/readers/target_after_a_comma_and_a_blank_is_dropped.py`, which fail with 0.2.0, and
`what_may_be_an_accession_after_a_decoys_description_is_a_problem_until_the_separator_is_named`.
