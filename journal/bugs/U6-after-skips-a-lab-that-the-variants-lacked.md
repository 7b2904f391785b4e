# U6: `--after` skipped a lab that the search for variants lacked

Found by an independent tester of clients.

## How it shows

A budget ends between the two searches, so a lab declines all of the second. The next run, with `--after summary.json`, is `complete`. It skips that lab's deposits, and its 20 variants are never found.

## Cause

`cli/src/earlier_search.rs` reads `coverage`, and not `variants.coverage`.

## Fix

`--after` joins the two coverages by the code that joins the batches of a run, so it gets the lower count of each lab and the eras of both. `--as-of` warns if they differ.
The first search is then repeated at that lab too, which costs budget.

## Tests

`after_skips_a_lab_that_the_variants_lacked.py`, and `a_search_goes_on_from_what_the_variants_covered_too` in `earlier_search.rs`.
