# U4, W6: A run kept the matches of a deposit that was withdrawn meanwhile

Found by independent testers of clients (U4) and of the page (W6).

| Id | How it shows | Cause |
|---|---|---|
| U4 | A deposit is withdrawn during the second search of `identify --variants`, 11 s before its end. `psms.tsv` has 200 identified matches from it. The summary is `complete`, with no `retired` or `uneven_coverage` | In `cli/src/commands/identify/mod.rs`, the last check for withdrawals comes before the search for variants, whose own batches are never checked |
| W6 | The page is reloaded at a fifth of a run, a deposit is withdrawn, and the file is chosen again. It says "Complete", with 425 identified rows from that deposit. A grey note mentions it | The page takes its saved answers as they are, and nothing repeats those batches, as `identify` does |

## Fix

`identify` makes the same check after the search for variants as after the first search, over the batches of both. If either has lost a hit ([U33](U33-strangers-withdrawal-costs-a-run-its-matches.md)), it repeats the outdated batches of the first and all of the second, since the first decides which spectra the second tries.
It gives up after two repeats. A lab that is missing from that check is in `unchecked_labs`, and the run is partial.

Whenever the page goes on with answers in hand, it first asks what the mesh holds. It searches a batch again if one of its deposits or labs was taken away, or if the era has changed. A missing lab keeps its hits ([U30](U30-asking-again-wipes-a-finished-run.md)).
Repeating every batch that had merely covered a missing lab was written first, and dropped: in a large mesh some lab is always missing, so no run would resume.
The page's search for variants had U4 too, and now asks for a new search in that case. Python's `variants` warns if its two searches saw different deposits, as `search` does for its batches.

It costs one request without peaks, and the budget of whatever is searched again.

## What is left

A corrected context is still not noticed ([L3](L3-resumed-run-ignores-a-correction.md)).

## Tests

`variants_keep_a_withdrawn_deposit.py`, and `test_a_resumed_run_has_no_hit_of_a_deposit_that_was_withdrawn_meanwhile` in `python/tests/test_clients_alike.py`.
