# PG13: Some of the page's messages do not say what to do

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: give (a) an empty file, (b) a cut file, and (c) the peptide `elaesdfastfr` to the look-up.

Expected: one sentence that says what to do.

Got: (a) "the file is empty", with no next step. (b) "…; copy it again", and then "Copy or convert it again." (c) "\"elaesdfastfr\" is unexpected; write it in ProForma", which does not say that capitals are needed.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_an_unreadable_file_gets_one_piece_of_advice` and `test_a_peptide_in_small_letters_is_looked_up_or_told_to_be_in_capitals`, in `python/tests/test_web_open_bugs.py`, are expected to fail in a real browser.
