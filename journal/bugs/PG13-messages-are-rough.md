# PG13: Some of the page's messages do not say what to do

It is open. Found in 0.5.0 by a trial in a browser.

## How it shows, and why

Steps: give (a) an empty file, (b) a cut file, and (c) the peptide `elaesdfastfr` to the look-up.

Expected: one sentence that says what to do.

Got: (a) "the file is empty", with no next step. (b) "…; copy it again", and then "Copy or convert it again." (c) "\"elaesdfastfr\" is unexpected; write it in ProForma", which does not say that capitals are needed.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

There is none yet: it was seen by hand in a browser, and no test is written yet.
