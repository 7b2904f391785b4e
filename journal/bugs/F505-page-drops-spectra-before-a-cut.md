# F505: the web page kept a varying number of the spectra before the cut in a packed file

Found by a tester of the clients.

## How it showed

A cut mzML.gz had 81 whole spectra. The page said that it could not be read to its end, and kept 15, 34, 42 or 60 of them.

## Cause

The text passed through a chain of streams, which read ahead. A stream that fails drops what it has queued.

## Fix

The text passes through generators (`web/text.js`). The one stream that is left, the browser's decompressor, is closed only after its output has been read (`web/gzip.js`).

## Tests

`test_the_page_gives_every_whole_spectrum_before_the_cut_in_a_packed_mzml`. The file that first showed it now gives 81 each time, as the command does.

## Cost

None.
