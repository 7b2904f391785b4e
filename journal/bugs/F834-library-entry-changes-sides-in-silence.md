# F834: A library's entry changed between decoy and target in silence

## How it showed

Release 0.2.0 saved an entry of `DECOY_P1 kinase/ALBU_BOVIN`, and left out one of `2,DECOY_P1,DECOY_P2`. The new reader did the opposite for both, and did not set `is_read_anew`, so a restore could have given an old number other entries.

## Cause

A name with an underscore no longer counted after a slash or in brackets, and a bare number was dropped only between slashes.

## Fix

Such a name puts the entry in doubt wherever it stands, which marks it as read anew. A bare number is no protein, after any separator.

## Tests

`a_librarys_entry_does_not_change_sides_in_silence` in `decoys.rs`.
