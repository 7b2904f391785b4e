# PG9: The keyboard's focus does not follow the sightings

It is open. A trial of 0.5.0 in a browser found it.

## How it shows, and why

Steps: tab to *Which labs have seen this spectrum?*, and press Enter.

Expected: the focus moves to the card.

Got: the page scrolls to the card, and the focus stays on the button, which is now out of view. The card's download is 16 presses of Shift+Tab away.

It was seen in Chromium, at a width of 1280 or 390 pixels, on a mesh of eight labs. Data files are named from `SPECTRAMESH_DATA`.

## Tests

`test_the_focus_follows_the_sightings`, in `python/tests/test_web_open_bugs.py`, is expected to fail in a real browser.
