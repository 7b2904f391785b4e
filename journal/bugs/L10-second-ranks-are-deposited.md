# L10: Crux's second ranks were deposited

Found by an independent tester of clients.

## How it showed

With `--prefiltered` and a table from which the decoys were removed, five rows with `xcorr rank` 2 were saved in silence.

## Cause

No dialect knew that column.

## Fix

`xcorr rank` is read, unless the table has a rank by combined p-value or by residue evidence. A protein group's `PG.Q.Value` is no longer taken for a match's.

## Tests

The probe `crux_second_rank_is_deposited` fails without the fix. The crate's test is `cruxs_second_rank_is_left_out`.

## Cost

None.
