# PG7: A raised deadline does not reach sightings or *Which labs hold …?*

It is open. Found in 0.5.0 by a trial in a browser.

## How it shows, and why

Steps: finish a search. Set *Deadline, ms* to 30000. Click *Which labs hold …?* and *Which labs have seen this spectrum?*

Expected: both use 30000, since their advice after a late answer is to raise the deadline in the settings.

Got: the requests have `deadline_ms` 1000 and 10000. The page does not say that the form differs from the search.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

There is none yet: it was seen by hand in a browser, and no test is written yet.
