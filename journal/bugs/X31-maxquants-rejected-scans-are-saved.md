# X31: The matches that MaxQuant had rejected were saved from `msmsScans.txt`

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

`msmsScans.txt` passes for `msms.txt`, and also has the best sequences of scans that failed the filter. With `--prefiltered` they were saved, and `lab watch` even preferred that file (FILE-10, WATCH-2).

## Cause

The column `Identified` was not read. The watcher's choice was [X30](X30-prefiltered-watch-takes-the-raw-table.md).

## Fix

A row with `-` there is one that the file rejects, so it is left out and counted. So is one with a blank ([X45](X45-maxquant-2s-rejected-scans-are-saved.md)).

## Tests

`the_best_sequence_of_a_scan_that_maxquant_did_not_identify_is_left_out`, and the probe `maxquants_rejected_scans_are_saved`.

## Cost

None. A run that was deposited from such a table keeps those matches until it is replaced.
