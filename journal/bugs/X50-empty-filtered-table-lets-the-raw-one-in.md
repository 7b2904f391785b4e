# X50: `lab watch --prefiltered` deposits the raw table if the filtered one accepts nothing

An independent tester of the last fixes of readers found it.

- **Promise:** WATCH-2, FILE-10. A regression of bb07328e. X30's journal entry names it as a cost.
- **How it shows:** run.mgf, a raw run.pepXML, and a header-only run_psm.tsv (a blank or failed run), or a msmsScans.txt that rejects every row.
  8523efae holds the run. bb07328e saves all 10 raw targets, at expect = 30. With one accepted match, both hold it.
- **How often:** 2 of 2 (one for each table); nothing in it depends on timing.
- **Cause:** crates/cli/src/commands/lab/watch/pairing.rs:146, `.filter(|(_, it)| it.passing > 0)`, which is meant for Percolator's list of decoys.
- **Fix:** skip only a table of decoys: `matches > 0 && passing == 0 && rejected == 0` (not tried).
- **0.3.0:** not run. By X40's entry it has no such hold.

## Fix

Only a table that has nothing but decoys is passed over. That costs nothing, and the bug was never released.

## Tests

The test of X30 in `watch/pairing.rs` has the empty table too. The probe is `empty_filtered_table_lets_the_raw_one_in`.
