# A10: a ledger that could not be read was overwritten, and a withdrawn deposit came back

Found by the testers of 8bd944f.

## How it showed

After a restore of the directory, a lab's ledger was the only record of a withdrawal. The node failed to read it at one start,
wrote an empty one over it, and searched the deposit again. `checks/probes/storage/unread_ledger_is_overwritten.py` shows it.

## Cause

Every error in reading the file passed for an empty file.

## Fix

Only a file that is not found is absent (`synced_file::read`). With any other error the node does not start, and names the file.
Going through the lab's other dropped errors found these, which are fixed too:

- An unreadable `budgets` file gave every researcher the day's budget again, and was then overwritten. It now stops the start.
- An unreadable day or folder of the search log was shown as one without searches. `GET /v1/searches` now answers 503.
- Searches that could not be saved to that log were dropped. They are now kept for the next try.
- A node that starts synced its ledger, but not the folder, in which a killed process may just have renamed the file.

## Tests

`only_a_file_that_is_not_found_is_empty`, `a_file_that_cannot_be_read_does_not_give_the_budgets_back` and
`a_day_that_cannot_be_read_for_now_is_not_replaced`, each beside the code of its file.

## Cost

A node whose ledger or budgets can never be read again stays down until its operator moves the file away.

## Review

The probe passes. A link to a disk that is not mounted also gives "not found", and so passed for an absent ledger, or for a policy that
blocks nobody. Such a link is now an error: `a_link_to_a_disk_that_is_not_mounted_does_not_let_everybody_in`.
A `policy_file` in a folder that is merely empty is [F86](F86-policy-on-an-unmounted-disk.md).
