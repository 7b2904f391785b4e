# F593: `lab watch` deposited a withdrawn run again if its receipt was lost and the lab went back to a backup

Found by the developer who fixed [F535](F535-watch-revives-a-run-after-a-restore.md), of which it is the rest. It was fixed first for a whole digest, and [then for a short one](#the-short-digest).

## How it showed

The receipt of a run was lost, and `lab watch` was stopped before it tried again. The curator withdrew the deposit. The lab and the directory went back to a backup from before it, and the curator repeated the withdrawal by digest.
The next start of `lab watch` deposited the run again (`checks/probes/watch/watch_revives_a_run_whose_receipt_was_lost.py`).

## Cause

Its state, the lab and the directory were then just as if the upload had never arrived, and such an upload must be sent again. `withdraw DIGEST` recorded nothing if the lab had forgotten the deposit.

## Fix

A lab's ledger keeps withdrawals by digest, and has always kept those whose number a restore took away. `DELETE /v1/files/DIGEST` now enters one directly, in the same steps as any removal.
`withdraw` sends it for a whole digest that the confirmed list lacks, and the first withdrawal prints the whole digest for that purpose.
The lab's list names such files under `withdrawn_files`, so `lab watch` leaves the run whichever table or format it comes with.

`lab watch` could instead leave every run whose upload had no answer, but then a power cut during an upload would drop a run.

## Tests

`a_run_is_left_if_its_withdrawal_was_repeated_at_a_lab_that_has_forgotten_it` in `operating/watched_folder.rs`.
The lab's simulation does not send the new request. In one trial its curators did, for any file at any time, and the labs kept their promises.

## Cost

One more request in the lab's API, and one more field in its list. A whole digest that is given to the wrong lab is refused there for good, so the command asks first.

The withdrawal must be repeated, as the guide says, and with all 64 digits: after such a restore nothing else knows of it. With fewer digits the command warns and asks for all of them.

## The short digest

With the 12 digits that `lab deposits` shows, the repeated `withdraw` warned and exited with 0, and the run came back. The ledger keeps only whole digests.

A short digest that names nothing is now an error. That alone would record nothing, so `lab watch` also [holds](../watcher-asks.md#uploads-without-an-answer) an unanswered upload
that the lab does not list, if the directory has restarted since. `checks/probes/watch/watch_revives_a_run_withdrawn_by_a_short_digest.py` demands both. It fails with release 0.2.0, and passes now.
