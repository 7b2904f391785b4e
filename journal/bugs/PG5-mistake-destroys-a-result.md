# PG5: A mistake, or a failed repeat, still destroys a finished result

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: finish a search, and then do one of these.

1. Under *Settings*, type 20 into *Fragments ±*, leave its unit at m/z, and click *Search again*. That is the usual slip for 20 ppm.
2. Stop the gateway, and click *Search again*.
3. Paste peaks, forget the precursor, and click *Search*.

Expected: an error beside the old result. The changelog says "A mistake in the settings, or a failed repeat, no longer clears it."

Got: the result and its saved copy are gone, and a reload shows an empty page. The first two leave "Stopped: 0 of N searched". The run must be searched and paid for again.
The first case's message is "fragment_da must be from 0.0 to 1.0, not 20.0", which names no field of the form.

Cause: `checkBeforeClearing` checks only the form's own limits and the filter, and `searchPasted` forgets the run before it reads the peaks.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_a_mistake_leaves_the_finished_result`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. It has all three cases, with a refusal of each batch in place of the stopped gateway. The control is a mistake that the form catches.
