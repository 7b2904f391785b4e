# PG8: One spectrum's sightings are saved under the whole file's name

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: download the sightings of all of `sml.mgf.gz`, and then those of one of its spectra.

Expected: the second name says that it is a part, as `run.only-700-of-2000.hits.tsv` does.

Got: both are `sml.sightings.tsv`. The second has one of 3,119 spectra.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_one_spectrums_sightings_are_not_saved_under_the_name_of_all`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser.
