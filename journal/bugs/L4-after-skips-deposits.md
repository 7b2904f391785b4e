# L4, U5, U6: `--after` skips deposits that were never searched

Found by independent testers of clients. They are open. Each run is `complete`.

| Id | How it shows | Cause, by reading |
|---|---|---|
| L4 | After `--where organism=human -o first.json`, a search with `--after first.json` and no filter misses a perfect hit in a mouse deposit, with no warning. Python does the same | `cli/src/lab_selection.rs` and `_counts` in Python's `client.py` take the counts, and never compare the saved filter |
| U5 | After a restore has given a number again, `identify --variants --after` warns that all deposits are searched. It then finds none of 20 variants | `cli/src/commands/identify/mod.rs` copies the request into the variants' plan before it drops the outdated counts |
| U6 | A budget ends between the two searches, so a lab declines all of the second. The next run, with `--after summary.json`, skips that lab's deposits, and its 20 variants are never found | `cli/src/earlier_search.rs` reads `coverage`, and not `variants.coverage` |

## Tests

`after_skips_what_a_filter_left_out.py`, `variants_skip_deposits_after_a_restore.py` and `after_skips_a_lab_that_the_variants_lacked.py`.
