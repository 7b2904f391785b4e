# F770: the web page passed a part of a run for the whole

Found by using the page of 08a89b51 as a researcher would, with real libraries in 12 labs.

## How it shows

| What was done | What the page gave |
|---|---|
| A search of 6,497 spectra was downloaded | 2,000 rows, with no sign of the cut |
| The network was cut for a second | 700 rows, each `complete` |
| A lab stopped after 400 of 2,000 spectra | A green "Complete: 12 of 12 labs" |
| Every lab declined, or missed the deadline | "No hit", and advice to widen the tolerance |
| One file was searched here and with `search` | Other peptides in 1,064 of 2,000 rows |
| A FASTA was chosen after a good file | The old results, under the error |
| An mzML was cut after 300,000 bytes | A green notice, and "96 of 96 searched" |

## Cause

The page had no notion of a run. It had a list of the results that had come, and everything that it said or saved was about that list, or about the one open spectrum.

## Fix

`web/run.js` owns a file's spectra, its batches and whether it has finished. The coverage, the progress and both tables are made from it. [The decisions](../web-page.md) have a page.

## Tests

`python/tests/test_web_runs.py` has a test for each row. Each was seen to fail with the binary of 08a89b51.

Tried by somebody who did not write it: in Chromium, the downloads of 6,497 and of 2,506 real spectra equalled the commands' tables in every cell but the file's path and the batches.
With a lab paused and the network cut for a second, the run went on, and said for how many spectra that lab was missing.
