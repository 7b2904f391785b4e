# K54: Some sound tables and batches are refused

It was recorded with [the dialects](../dialects.md) and [the ration of hits](../review.md). It is open.

| Id | How it shows | Cause |
|---|---|---|
| K54 | R's row names are not seen if they are words, if the first row ends in a blank, or if the last column is `proteins`. A table without its last line break, or with average masses, is refused too. Each error names a step that helps | `sheet.rs` guesses row names from the first row. The other two are guards against a cut cell and a lost modification |
| K54 | A lab with USIs of 900 bytes is `overloaded` in every try at 200 spectra with `k` = 100. A lower `k` helps | A leaf takes 300 bytes a hit from a lab's node, and 8 MiB a second beyond that, as a guard against a lab that lies |

## Tests

`sound_tables_are_refused.py` and `lab_with_long_usis_is_rationed.py` are expected to fail.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Judge row names by all rows, and refuse such a batch with `fits`.
