# F608: a target that was listed after a described decoy was left out

Found by a tester of the fix of [F531](F531-decoys-with-a-comma-are-deposited.md), which caused it.

## How it showed

Entries with the proteins `rev_b0002 thrA;b0001 thrL` or `rev_P1 kinase, P02769 albumin` were counted among the decoys
(`checks/probes/readers/shared_target_is_taken_for_a_decoy.py`).

## Cause

After a description, an accession could have no small letter, and could not follow a comma and a blank.

## Fix

A word that begins with a letter and has four digits in a row is an accession too. After a comma and a blank, which is how prose goes on, one of UniProt's shape is.

## Tests

`a_targets_accession_may_have_small_letters_or_follow_a_blank` in `formats/tests/formats/decoys.rs`.

## Cost

A decoy whose description has such a word just after a separator passes for a target. A target of any other shape is still taken for part of the description, as in `rev_b0002 thrA, b0001 thrL`.

See [F642](F642-described-proteins-are-split-wrongly.md), which has since been fixed.
