# TH6: A plain upload doubles live scans with no warning, at a node whose tables lack that deposit

It is open. Found by the tester of the fixes of copies.

It takes one of three things. A power cut leaves one page of zeros in a table of `hashes/held/`. Or the node is refilling an empty disk (`refilling`). Or, with no fault, two copies go to two nodes at once (`racing`), where 8 pairs of 10 had no warning in either receipt.

The scans count twice, and the receipt has no warning. After the damaged page, only the first receipt says that the lab cannot tell. By the code, later ones stay silent for up to ten minutes, unless a command has the table built again.

0.5.0 never warns (JN13).

## Cause

All are in `lab/live_hashes.rs`. `catch_up` gives `Ok` although live deposits remain in `place.open`, since the log lacks them or they are under way. It does not go back behind `place.through` when a look-up has removed a table. And `copies_of` runs before the upload has its number, so it misses a deposit that is numbered in between.

## A sound fix

Once the upload has its number, check that the tables that were searched cover every live deposit below it. Otherwise add those and look again, or give the warning that it cannot tell.

## Tests

The probe [`receipt_is_silent_about_what_it_could_not_compare`](../../checks/probes/removals/receipt_is_silent_about_what_it_could_not_compare.py) is expected to fail, also with `refilling` or `racing`.
