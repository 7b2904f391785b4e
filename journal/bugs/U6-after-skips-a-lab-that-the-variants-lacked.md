# U6: `--after` skips a lab that the search for variants lacked

Found by an independent tester of clients. It is open.

## How it shows

A budget ends between the two searches, so a lab declines all of the second. The next run, with `--after summary.json`, is `complete`. It skips that lab's deposits, and its 20 variants are never found.

## Cause

By reading, `cli/src/earlier_search.rs` reads `coverage`, and not `variants.coverage`.

## Tests

`after_skips_a_lab_that_the_variants_lacked.py`.
