# W3, M8: A title or a lab's label became a formula in a spreadsheet

Found by independent testers of the page (W3) and of outside formats (M8).

| Id | How it shows | Cause |
|---|---|---|
| W3 | `TITLE==1+1` is written bare in the column `id` of `hits.tsv` and `psms.tsv`, by the page and by the commands. Gnumeric shows 2. So are titles that begin with `+`, `-` or `@` | Only a lab's text goes through `inert`. `queryOf` in `web/tables.js` skips it, as the commands' writers do |
| M8 | A hit `LVS[=SUM(1+1)]ELTEFAK` gives `[CHEMMOD, CHEMMOD:+79.966, =SUM(1+1), ]` in an mzTab's head. A spreadsheet must split at commas or semicolons to run it. None was tried | `client/src/report/mztab/modifications.rs` lacks `inert` |

## Fix

TSV and mzTab each had one function for a lab's text and another for the researcher's. Each has only the guarding one now, and an mzTab's head goes through it too, apart from settings and locations ([U31](U31-guarded-file-name-fits-no-run.md)).
So do the names of files and proteins in `psms.pin`, the ids in `results.ssl`, and the page's `file` and `id`.

A table's title with such an apostrophe also finds the spectrum without it, so `deposit --identifications` works as before. A program that joins tables by such an id must take the apostrophe off, or use JSON.

## What is left

Percolator's format has each peptide begin with `-.`. A file's name in its `SpecId`, and its path in `results.ssl`, are not guarded, because programs find the file by them.

## Tests

`mztab_head_has_a_labs_formula.py`, and two tests of titles in `python/tests/test_clients_alike.py`.
