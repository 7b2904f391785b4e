# PG8: One spectrum's sightings are saved under the whole file's name

It is open. Found in 0.5.0 by a trial in a browser.

## How it shows, and why

Steps: download the sightings of all of `sml.mgf.gz`, and then those of one of its spectra.

Expected: the second name says that it is a part, as `run.only-700-of-2000.hits.tsv` does.

Got: both are `sml.sightings.tsv`. The second has one of 3,119 spectra.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

There is none yet: it was seen by hand in a browser, and no test is written yet.
