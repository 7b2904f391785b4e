# PG6: Sightings are lost by a reload, and by an outage in their middle

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: (a) list the sightings of a run, and reload. (b) List those of 33,750 spectra, and kill the gateway for over 20 s when 10,300 are done.

Expected: (a) they come back with the search's result. (b) The rows so far are kept, with *Go on*, as in a search.

Got: (a) the search comes back, and the card is gone without a word. (b) The card has only "gave up after 20 s; the last error was: … could not be reached: the network or the gateway is down", with no rows, no download and no advice.
In both cases every spectrum must be asked about, and charged, again.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_an_answer_outlasts_a_reload` and `test_the_sightings_so_far_outlast_an_outage`, in `python/tests/test_web_open_bugs.py`, are expected to fail in a real browser. The controls are the search's own result, and the same sightings without an outage.
