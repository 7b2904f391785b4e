# F428: Python and the web page do not read arrays with zstd

Found by the author of the fix of [F367](F367-python-and-page-misread-mzml.md), which leaves it. This bug is open.

## How it showed

The commands read an mzML whose arrays have zstd. Python and the page name each of its spectra as a problem, so nothing is lost in silence. `probes/python_cannot_read_zstd_arrays.py` shows it for Python.
By reading, the page also shows `�` for each letter of an id that is in Latin-1.

## Cause

Neither the standard library of Python 3.10 nor the browser's `DecompressionStream` has zstd.

## Fix

None was tried. Python would need another dependency, and the page a decoder of its own. Until then, convert such a file with zlib, or search it with the command.
