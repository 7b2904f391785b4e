# F506: the web page took the tags in an mzML's comments for real

Found by a tester of the clients.

## How it showed

The page refused an mzML with `<spectrum …>` inside a comment, which the commands read. By reading, it also searched a whole spectrum that had been commented out.

## Cause

The page cuts the spectra out of the text with a pattern, which knew nothing of comments.

## Fix

Comments and processing instructions are taken out first, and CDATA is escaped (`withoutAsides` in `web/mzml.js`).

## Tests

`comments.mzML` in `testdata/odd-files`, and `test_the_page_reads_mzml_alike_wherever_its_pieces_end`.

## Cost

None.
