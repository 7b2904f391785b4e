# F642: after a decoy's description, a decoy can pass for a target, or a target be left out

Found by a tester of the fix of [F608](F608-shared-target-is-taken-for-a-decoy.md). It is what is left of that bug and of [F531](F531-decoys-with-a-comma-are-deposited.md). It is open.

## How it shows

- The match of `rev_P05109 calgranulin A, S100A8` or `rev_P1 hypothetical protein;Rv0001 homolog` is saved, and searches return it. The fix of F531 had ended that, and the fix of F608 brought it back for these shapes.
- The match of `rev_b0002 thrA, b0001 thrL` is left out as a decoy's, although a target shares it. So it is with `YAL001C`, `P02769-2` or `ENSP00000354587` after the comma. The fix of F531 caused that.

## Cause

A comma or a semicolon may part two proteins, or go on with a description. `proteins_in` in `formats/src/proteins.rs` guesses by the shape of the next word, and the gene `S100A8` has the shape of a UniProt accession.

## Why it is open

It was found when there was no time left to test a fix, and none was tried. No rule of shapes can be right for every list. A row that is in doubt could be made a problem instead.

## Tests

`probes/decoy_with_a_gene_name_is_deposited.py` and `probes/target_after_a_comma_and_a_blank_is_dropped.py` are expected to fail.
