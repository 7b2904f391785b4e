# W233: The web page does not warn of a DIA run

It is fixed.

## How it shows

For a real diaPASEF run the page says "Complete" and "No covered lab holds a similar spectrum", and suggests a wider tolerance. `search` warns of the same file that finding nothing proves nothing.

## Cause

The readers count such spectra in `Remarks::dia_spectra`, and the page did not show that warning.

## Fix

The page's engine hands over all of the reader's warnings, as `search` and Python do, and the notice shows the first five. Those about the whole file come first. So the page now also warns of profile scans and of a file that may be cut off.

## Tests

`page_is_silent_about_a_dia_run.py` failed before the fix.
