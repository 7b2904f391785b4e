# U72: A PIN's matches were dropped in silence if their SpecIds were titles that end in three numbers

An independent tester of clients and files found it.

## How it showed

The titles of an MGF were `HeLa_200_2_1` to `HeLa_200_2_4`, and the PIN had them as `SpecId`, with the right `ScanNr`. One match of four was saved, with no warning (FILE-8, FILE-10). 0.3.0 has it too.

## Cause

`formats/identifications/tsv.rs` always took the last number of such an id for a rank.

## Fix

That number is surely a rank if a row of the same scan has a lower one (`ranks.rs`). Any other row with a number over 1 is kept, but finds its spectrum only by its exact title. If no spectrum has that title, it was a later rank, and is left out as before.

We did not go by whether the id's scan contradicts `ScanNr`. Some writers count their rows there, so second ranks would be saved, and the 200th spectrum of `HeLa_200_2_N` would still be lost.

## Tests

`the_last_number_of_a_title_is_no_rank`, `the_last_number_of_an_engines_id_is_a_rank_whatever_the_rows_around_it`, and the probe `pin_takes_a_titles_number_for_a_rank`.

## Cost

At first, a later rank whose first had no row of the same `ScanNr` entered the estimate of q-values ([U101](U101-later-ranks-enter-the-estimate.md)). The id's last number but one is still taken for the charge. Where that is wrong, the match is reported as faulty. A run that 0.3.0 misread so has other entries now, and needs `--replace`, also if it was lost.
