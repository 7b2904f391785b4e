# W233: The web page does not warn of a DIA run

It is open.

## How it shows

For a real diaPASEF run the page says "Complete" and "No covered lab holds a similar spectrum", and suggests a wider tolerance. `search` warns of the same file that finding nothing proves nothing.

## Cause

The readers count such spectra in `Remarks::dia_spectra`, and the page does not show that warning.

## Leads

Pass the reader's warnings about the whole file from the page's engine to its notice.

## Tests

`page_is_silent_about_a_dia_run.py` is expected to fail, and its control to pass.
