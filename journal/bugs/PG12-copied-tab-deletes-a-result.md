# PG12: A copy of a tab deletes the first tab's saved result

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: finish a search. Open a copy of the tab, search another file there, and reload the first tab.

Expected: the first tab's result comes back.

Got: "Choose … again to see its result". The copy has deleted the saved run that both shared.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_another_tab_leaves_the_saved_result`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. In the control the second tab is no copy of the first.
