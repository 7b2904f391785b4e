# PG4: The page says that no lab holds a similar spectrum, although a lab holds that very one

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: search `runs/sml.mgf.gz`, which lab-0002 has deposited with `--keep-unidentified`. Choose the first spectrum, `2016_Jan_12_QE2_45.751.751.3`.

Expected: the page says that no identified spectrum fits, and points to sightings.

Got: "No covered lab holds a similar spectrum. A wider tolerance, under Settings, may find one." The button below it then gives lab-0002, with a score of 1.00.
This is the case that sightings are for, and the sentence tells the researcher to stop. With a filter that keeps only unidentified deposits (`organism=human; origin=clinical`), the page similarly says "Check its spelling".

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_the_page_does_not_deny_a_spectrum_that_a_lab_holds`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. The page denies a spectrum that its own sightings find at one lab. The advice about a filter is not tested.
