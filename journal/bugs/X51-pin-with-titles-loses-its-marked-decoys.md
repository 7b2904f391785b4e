# X51: A PIN whose ids are titles lost its decoys from the estimate if their ids were marked

An independent tester of the readers' fixes found it, as a regression of the fix of U101. The file is made up, and we know no tool that writes it.

## How it showed

The titles were like `HeLa_200_2_17`, and the decoys' ids like `decoy_HeLa_200_2_17`. 300 matches were saved in place of 200, and 100 of them had a q-value of 0.33 (FILE-8).

## Cause

An id that ends in a later rank counts only if it is a spectrum's title. A marked id is none, so those decoys were dropped before the estimate.

## Fix

If any such id is a title, the ids end in no ranks, and the decoys count too.

## Tests

`a_pins_decoys_count_although_their_ids_are_marked_titles`, and the probe `pin_with_titles_loses_its_marked_decoys`.
