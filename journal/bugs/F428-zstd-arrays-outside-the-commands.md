# F428: Python and the web page did not read arrays with zstd

Found by the author of the fix of [F367](F367-python-and-page-misread-mzml.md), which left it.

## How it showed

The commands read an mzML whose arrays have zstd. Python and the page named each of its spectra as a problem (`checks/probes/clients/python_cannot_read_zstd_arrays.py`).
The page also showed `�` for each letter of an id that is in Latin-1.

## Cause

Neither the standard library before Python 3.14 nor the browser's `DecompressionStream` has zstd. Chromium 156 was tried.

## Fix

Python uses `compression.zstd`, or its backport. The page has a decoder of its own (`web/zstd.js`), since it has no build step and loads nothing from elsewhere.
It takes a byte of mzML that is not UTF-8 for Latin-1, as the others do (`web/text.js`).

## Tests

`zstd.mzML` and `latin-1.mzML` in `testdata/odd-files`, and `test_the_page_unpacks_what_the_zstd_library_packs_and_notices_damage`.

The page's decoder was also compared once with the zstd library. It gave the same bytes for 1,500 inputs at seven levels. Of 10,700 damaged copies it refused 120 that the library took, and took 43 that it refused.
Where both took a copy, they agreed.

## Cost

The package needs `backports.zstd` before Python 3.14. The page has 330 more lines.
