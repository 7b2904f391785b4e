# W334: An unfinished replacement stayed on the disk after its run was withdrawn

The lab's simulation found three cases, in 60,000 schedules. No release has them. The file was never searched.

| What happened | Fix |
|---|---|
| A withdrawal closed the first link for revivals, and a full disk kept that from being saved. A revival then began with the second link. A power cut and a restore undid the withdrawal. The next one closed the first link again, and took the file for a revival that had followed it | A link builds only on what is saved. The upload waits for that, and gets 503 if the disk is full |
| A replacement began as its predecessor got its record, which a full disk and a restore then lost. Nothing led from the run to the file | The same |
| As the first, but the closing was lost with the ledger's file | A file that is set aside proves that the links before its own were closed, so the node closes them again |

## Tests

`no_revival_builds_on_a_withdrawal_that_a_power_cut_would_undo`, `no_replacement_builds_on_a_record_that_is_on_no_disk` and `a_withdrawal_erases_an_unfinished_revival_though_the_earlier_withdrawal_is_lost`.
