# TF2: `lab watch` deposits the matches that `identify` did not identify

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** identifying.md: depositing our tables "takes the matches that are `identified`", and "Do not filter on `q_value` alone". formats.md: "Matches that are not confident are left out." IDENT-3, FILE-8.
- **It takes** plain use: `lab watch --search 'spectramesh identify "$1" -o "$2"'`, or the results of `identify` in a watched folder. `deposit --identifications psm_utils.tsv` reads that table in the same way.
- **What happens.** Of the five tables, the watcher takes `psm_utils.tsv`, and saves every target with a q-value within 0.01, also the `weak` ones. In the probe, 300 matches are identified and 320 are saved, and all 20 further ones are wrong isomers. With the real `federation/queries.mgf.gz`, 364 are identified and 382 are saved. Among its labelled spectra within that q-value, 2 of 15 weak matches are wrong, against 1 of 322 confident ones. The receipt calls them all identified, and they become library entries for every researcher.
- **Cause.** `Dialect::of` in `crates/formats/src/identifications/dialects.rs` knows our `psms.tsv` and PIN, but not `psm_utils.tsv`, so its `meta:identified` is not read. `Plan::add_run` in `crates/cli/src/commands/lab/watch/pairing.rs` prefers the table in which most matches pass, so the laxest always wins.

## Fix

`psm_utils.tsv` has the columns `identified`, `confident` and `verdict`, by which every lab knows our tables and leaves out the weak matches. No reader changed, so stored deposits are restored as they were. The tables that 0.5.0 has written are [RE2](RE2-psm-utils-table-of-050-deposits-weak-matches.md).

## Tests

- [`watch_deposits_matches_that_identify_rejected`](../../checks/probes/watch/watch_deposits_matches_that_identify_rejected.py)

## Cost

Three more columns. Deposits that were made from such a table need a replacement.
