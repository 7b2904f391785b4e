# PG10: Sightings lack two hints that other answers give

It is open. Found in 0.5.0 by a trial in a browser.

## How it shows, and why

Steps: (a) run `spectramesh policy sightings off` at lab-0005, and list the sightings. (b) Search with the filter `organism=humna`, and list the sightings.

Expected: (a) whom to ask. `spectramesh seen` prints "For lab-0005, ask curator@lab-0005.example." (b) The look-up's warning that a misspelt value keeps no deposit.

Got: (a) the reason, with no contact. (b) "0 of 2,506 spectra were seen, at 0 labs. Complete: 8 of 8 labs", with the filter only in a footnote.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

There is none yet: it was seen by hand in a browser, and no test is written yet.
