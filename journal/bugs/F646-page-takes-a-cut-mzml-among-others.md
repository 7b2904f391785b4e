# F646: the web page does not notice every cut in concatenated mzML files

Found by a tester of the fix of [F620](F620-page-reads-only-the-first-mzml.md), which did not cause it. It is open.

## How it shows

An mzML that was cut between two spectra was joined to a whole one. The page searched what was there, and gave no notice. Nor did it if a whole file was followed by one that was cut before its `<mzML>`.
The command refuses both as cut off.

## Cause

`web/mzml.js` looks for a further `<mzML>` only once a document has ended, so the second one's end passes for the first's. It passes over all else that follows an end.

## Why it is open

It was found when there was no time left to test a fix, and none was tried.

## Tests

`probes/page_takes_a_cut_mzml_among_others.py` is expected to fail. It is staged only where Python has playwright.
