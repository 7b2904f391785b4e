# L6, L10: A library's flags and Crux's ranks are ignored, so unwanted matches are deposited

Found by an independent tester of clients. Both are open.

| Id | How it shows | Cause, by reading |
|---|---|---|
| L6 | `deposit library.tsv --max-q 0.001 --column decoy=Reverse` publishes all 30 entries, with 10 decoys and 10 at a q-value of 0.04. It exits with 0, and does not warn | `cli/src/depositor/mod.rs` sends a library as it is. Unlike `--run`, these flags do not require `--identifications` |
| L10 | With `--prefiltered` and a table from which the decoys were removed, five rows with `xcorr rank` 2 are saved in silence | `formats/src/identifications/dialects.rs` does not know that column |

## Leads

A table with `PG.Q.Value` before `Global.Q.Value` is cut by the protein group's. Note that clap [can waive a `requires`](W4-look-up-misleads.md).

## Tests

`deposit_ignores_a_librarys_flags.py` and `crux_second_rank_is_deposited.py`.
