# PG2: On a phone the answer about sightings ends up above the screen

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: at 390 px, search `queries/hek293_velos_hcd.mzML.gz`, and tap either button for sightings.

Expected: the answer is in view. The changelog says "a phone scrolls to each answer".

Got: "Asking every lab…" shows at the top. When the answer comes, the card grows upwards, and its top is at -508 px. The heading, the count, the coverage, the download and nearly all of the table are out of view.
The user sees the card's footnote, and the list of spectra. The card of variants does the same (-202 px).

Cause: `fillCard` scrolls only before its work, and the browser then holds the list below in place.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_the_answer_about_sightings_begins_on_the_screen`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. At 390 pixels the card's heading ends up above the screen, and at 1280 it is in view. The card of variants is not tested.
