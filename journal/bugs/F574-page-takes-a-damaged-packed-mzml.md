# F574: the web page searched a damaged mzML.gz without a word

Found by a tester of the clients' fixes.

## How it showed

An indexed mzML.gz of 30,000 scans had one changed peak, so its checksum was wrong. The command refused it. The page took the wrong peak, and showed no notice.

## Cause

The page stopped reading at `</mzML>`. The index follows, and the checksum only after that.

## Fix

The page reads to the end of the file (`web/mzml.js`). If it stops early because a file has more spectra than it searches, it still cannot see the checksum.

## Tests

`test_the_page_reads_past_a_long_index_to_the_checksum`.

## Cost

The index is unpacked too.
