# F466: Python dropped whole spectra before the cut in a packed mzML

Found by a tester of an earlier fix.

The fix of [F367](F367-python-and-page-misread-mzml.md) made it worse.

## How it showed

From a cut `mzML.gz`, Python's reader gave fewer spectra than before, and then its error. From a small file it gave none. The error always came.

## Cause

It asked for 128 KiB at a time, both to tell the format and to parse. A read that meets the cut drops all that it has gathered.

## Fix

It takes each piece as it is unpacked (`_pieces` in `spectra.py`).

## Tests

`test_every_whole_spectrum_comes_before_the_cut_in_a_packed_mzml` in `test_package.py`.

## Cost

None.
