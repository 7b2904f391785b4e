# L4, U5, U17: `--after` skipped deposits that were never searched, and `--as-of` overlooked another filter

Found by independent testers of clients.

## How it showed

- L4: after `--where organism=human -o first.json`, a search with `--after first.json` and no filter missed a perfect hit in a mouse deposit, and was `complete`. Python did the same.
- U17: `--as-of` with another `--where` gave other hits without the usual warning.
- U5: after a restore, `identify --variants --after` warned that all deposits are searched, and found none of 20 variants.

## Cause

A coverage counts the deposits that a filter leaves out, and nothing compared the saved filter with the new one. For U5, the search for variants copied the request before outdated counts were dropped. It would have missed the fix of L4 too.

## Fix

The counts are used only if the new filter is at least as narrow: it names each of the earlier fields, with no new value. Otherwise the command and the package search all deposits, and say so.
The search for variants takes its request after that. `--as-of` counts the filter among the options that it compares.

Taking over the earlier filter was rejected, since a user who gives none asks for all deposits.

## Cost

A wider filter brings old hits again, and so does another spelling of the same term.

## Tests

`after_searches_what_the_earlier_filter_left_out` and `as_of_warns_of_another_filter` in `crates/cli/tests/operating/obeyed_flags.rs`. The package's is in `python/tests/test_context.py`.
The probes are `after_skips_what_a_filter_left_out.py`, `as_of_with_another_filter_does_not_warn.py` and `variants_skip_deposits_after_a_restore.py`, which is the only test of U5.
