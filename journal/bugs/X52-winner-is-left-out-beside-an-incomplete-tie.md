# X52: Percolator's right winner is left out beside an incomplete runner-up with the same q-value

An independent tester of the last fixes of readers found it. It is open, and no fix has been tried.

- **Promise:** FILE-8. A regression of ef17be21 (X46), whose journal entry names it as a cost. The loss is reported, not silent.
- **How it shows:** LVTDELGEFAK (score 3, true) and LVTNELGEFAK (score 1) share a q-value. 8523efae saves the first, bb07328e neither. Every run.
- **Cause:** crates/formats/src/identifications/annotated.rs:61, `tie_with`; Percolator's `score` is not read.
- **0.3.0:** not run.

## Tests

The probe `winner_is_left_out_beside_an_incomplete_tie` is expected to fail, and its control to pass.
