# PG4: The page says that no lab holds a similar spectrum, although a lab holds that very one

It is open. Found in 0.5.0 by a trial in a browser.

## How it shows, and why

Steps: search `runs/sml.mgf.gz`, which lab-0002 has deposited with `--keep-unidentified`. Choose the first spectrum, `2016_Jan_12_QE2_45.751.751.3`.

Expected: the page says that no identified spectrum fits, and points to sightings.

Got: "No covered lab holds a similar spectrum. A wider tolerance, under Settings, may find one." The button below it then gives lab-0002, with a score of 1.00.
This is the case that sightings are for, and the sentence tells the researcher to stop. With a filter that keeps only unidentified deposits (`organism=human; origin=clinical`), the page similarly says "Check its spelling".

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

There is none yet: it was seen by hand in a browser, and no test is written yet.
