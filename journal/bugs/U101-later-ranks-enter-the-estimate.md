# U101: In a PIN whose ScanNr counts its rows, later ranks entered the estimate of q-values

An independent tester of the readers' fixes found it. It is a regression from the fix of [U72](U72-pin-takes-a-titles-number-for-a-rank.md), and was never released.

## How it showed

Comet's real PIN, renumbered as psm_utils writes it, gave 39 spectra in place of 46. Where the later ranks scored well, targets at q = 0.025 were saved at 0.01 (FILE-8).

## Cause

No two rows had one `ScanNr`, so each later rank was held as a possible title. All held rows were counted, and the estimate was made before any title was looked up.

## Fix

A table with held rows is cut only after a pass over the run's titles. A held row whose id is no title is dropped before the estimate (`formats/identifications/table.rs`). Keeping all held rows out of the estimate would not do, since those that are titles would get no q-value.

## Tests

`later_ranks_stay_out_of_the_estimate_if_a_pin_counts_its_rows`, `rows_that_titles_confirm_are_in_the_estimate`, and the probe `later_ranks_enter_the_estimate`.

## Cost

Such a table costs one more pass over the run, and twice its memory for a moment. `inspect` has no run, so it counts held rows only if the others make no table. It therefore counts too few where the ids are titles.
