# U4, W6, L3: A run keeps the matches of a deposit that was withdrawn or corrected meanwhile

Found by independent testers of clients (U4, L3) and of the page (W6). They are open.

| Id | How it shows | Cause, by reading |
|---|---|---|
| U4 | A deposit is withdrawn during the second search of `identify --variants`, 11 s before its end. `psms.tsv` has 200 identified matches from it. The summary is `complete`, with no `retired` or `uneven_coverage` | In `cli/src/commands/identify/mod.rs`, the last check for withdrawals comes before the search for variants, whose own batches are never checked |
| W6 | The page is reloaded at a fifth of a run, a deposit is withdrawn, and the file is chosen again. It says "Complete", with 425 identified rows from that deposit. A grey note mentions it | The page takes its saved answers as they are, and nothing repeats those batches, as `identify` does |
| L3 | `identify --where origin=clinical` ends at its budget, and the deposit is corrected to `synthetic`. The resumed run has 300 clinical matches from it, and searches its other 300 spectra without it. There is no `uneven_coverage` | `client/src/identification/checkpoint.rs` and `summary.rs` compare only counts and retirements. The coverage says nothing of corrections |

## Leads

A correction during one unbroken run should show as L3 does. Any withdrawal at any covered lab makes `identify` search all its batches again: with one every few seconds, it gave up after eight tries.

Three ways to mend L3 in the client alone were weighed, and none was built. Asking again about the deposits of the saved hits misses a rival's deposit, and one that has begun to match.
Never resuming a filtered run keeps one that exceeds the budget from ever ending. Calling every such run uneven is only a warning.
The coverage of a filtered answer needs a version of each lab's contexts, which `forget_outdated` could compare as it does retirements.

## Tests

`variants_keep_a_withdrawn_deposit.py`, `resumed_identify_ignores_a_corrected_context.py`, and the test of W6 in `python/tests/test_web_open_bugs.py`.
