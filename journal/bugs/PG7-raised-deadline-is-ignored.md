# PG7: A raised deadline does not reach sightings or *Which labs hold …?*

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: finish a search. Set *Deadline, ms* to 30000. Click *Which labs hold …?* and *Which labs have seen this spectrum?*

Expected: both use 30000, since their advice after a late answer is to raise the deadline in the settings.

Got: the requests have `deadline_ms` 1000 and 10000. The page does not say that the form differs from the search.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_a_raised_deadline_holds_for_the_next_question`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. It reads the deadline of both requests. In the controls the deadline is raised before the search.
