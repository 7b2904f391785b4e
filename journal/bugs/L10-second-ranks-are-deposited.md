# L10: Crux's second ranks are deposited

Found by an independent tester of clients. It is open.

## How it shows

With `--prefiltered` and a table from which the decoys were removed, five rows with `xcorr rank` 2 are saved in silence.

## Cause

By reading, `formats/src/identifications/dialects.rs` does not know that column.

## Leads

A table with `PG.Q.Value` before `Global.Q.Value` is cut by the protein group's.

## Tests

`crux_second_rank_is_deposited.py`.
