# W3, M8: A title or a lab's label becomes a formula in a spreadsheet

Found by independent testers of the page (W3) and of outside formats (M8). They are open.

| Id | How it shows | Cause, by reading |
|---|---|---|
| W3 | `TITLE==1+1` is written bare in the column `id` of `hits.tsv` and `psms.tsv`, by the page and by the commands. Gnumeric shows 2. So are titles that begin with `+`, `-` or `@` | Only a lab's text goes through `inert`. `queryOf` in `web/tables.js` skips it, as the commands' writers do |
| M8 | A hit `LVS[=SUM(1+1)]ELTEFAK` gives `[CHEMMOD, CHEMMOD:+79.966, =SUM(1+1), ]` in an mzTab's head. A spreadsheet must split at commas or semicolons to run it. None was tried | `client/src/report/mztab/modifications.rs` lacks `inert` |

## Leads

Programs join these tables to their runs by `id`, and `deposit --identifications` finds spectra by their titles. An apostrophe must not break that.

## Tests

`mztab_head_has_a_labs_formula.py`, and the test of W3 in `python/tests/test_web_open_bugs.py`.
