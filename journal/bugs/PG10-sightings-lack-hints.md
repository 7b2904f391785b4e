# PG10: Sightings lack two hints that other answers give

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: (a) run `spectramesh policy sightings off` at lab-0005, and list the sightings. (b) Search with the filter `organism=humna`, and list the sightings.

Expected: (a) whom to ask. `spectramesh seen` prints "For lab-0005, ask curator@lab-0005.example." (b) The look-up's warning that a misspelt value keeps no deposit.

Got: (a) the reason, with no contact. (b) "0 of 2,506 spectra were seen, at 0 labs. Complete: 8 of 8 labs", with the filter only in a footnote.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_sightings_say_whom_to_ask_at_a_lab_that_declines` and `test_a_filter_that_keeps_nothing_may_be_misspelt`, in `python/tests/test_web_open_bugs.py`, are expected to fail in a real browser. Each first sees the command or the search give that hint.
