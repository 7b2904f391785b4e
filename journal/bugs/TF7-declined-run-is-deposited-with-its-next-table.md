# TF7: `lab watch` deposits a run that its curator has declined, once its table is written anew

Found in 0.5.0 by the tester of the clients.

## How it shows

A lab lacks the hashes of a withdrawn deposit, so the watcher holds every file. The curator declines the copy of that run, and approves another with `--waive`. The engine then writes its table of all runs anew. The declined file is saved without a question, and the withdrawn run is searched again.

## Cause

An answer was found by the digest of the whole upload, which is that of the run, its table and the flags. That is right for an approval, which must lapse, and wrong for a refusal.

## Fix

A question also names the other uploads of its run that have been answered for. Those are of the same content, or of a file with the same run name and spectra. If the latest of all those answers is a refusal, the file is declined.

## Cost

A corrected table for a declined run is not asked about again. It is named as declined, and can be approved by name.

## Tests

- [`declined_run_is_deposited_with_its_next_table`](../../checks/probes/watch/declined_run_is_deposited_with_its_next_table.py)
