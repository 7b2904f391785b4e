# PG11: A token that is changed during a restore searches the earlier user's file

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: finish a search of a 90 MB file, and reload. While "Reading …" shows, enter another researcher's token.

Expected: the restore ends, and nothing is searched until somebody asks.

Got: the whole file is searched afresh under the second token, with no click. None of the first token's answers is shown.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_another_token_searches_nothing_unasked`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser. It holds the reading of the file while the token is changed. In the control the restore has ended by then.
