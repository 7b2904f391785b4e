# X40: `lab watch --prefiltered` took the raw table while the filtered one had not settled

An independent tester of clients and files found it. 0.3.0 saves the same matches.

## How it showed

A run was held for `psm.tsv` and a pepXML, as [X30](X30-prefiltered-watch-takes-the-raw-table.md) has it. After `touch psm.tsv` the pepXML was deposited, with the rejected matches. So it was if `psm.tsv` came 2 s after the pepXML (WATCH-2).

## Cause

An unsettled table made a run wait only if it was named after that run.

## Fix

With `--prefiltered`, an unsettled or unreadable file that is named like a table, and after no run, makes every run wait that has a table and is not deposited yet. The watcher names that file.

## Tests

`without_a_cut_a_run_waits_for_a_table_that_may_be_its_own`, and the probe `touched_table_ends_a_prefiltered_hold`.

## Cost

With `--prefiltered`, a file such as `log.txt` that never stops growing holds those runs until it is moved away.
