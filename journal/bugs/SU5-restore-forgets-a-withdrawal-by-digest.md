# SU5: A restore forgets a withdrawal by digest in silence, and an adoption then publishes that file

Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** REMOVE-4, ASIDE-2, ASIDE-3 and BACKUP-6.
- **It takes** a file that is set aside, `withdraw DIGEST`, and one restore of `data_dir` and the directory. The tip and the hashes beside it stay, so two records are left.
- **What happens.** The lab reports no loss. The file is back in `log/`, and `lab deposits` advises `lab settle --adopt`. That asks nothing, and the withdrawn file is searched. Until then an upload of it gets 409, so the node does know.
- **Cause.** `Tip::sightings` has only numbers, so the loss is not reported (`loss_reporter.rs`). `refuse_revival` in `curators/adoption_questions.rs` goes by the ledger's withdrawn files, while an upload goes by all hashes on the disk.

## Fix

Each node's tip has the files that curators have withdrawn and that have no published number. A node that starts withdraws them again by itself, so the file is erased and no adoption finds it. [What a tip has](../what-a-tip-has.md) has the reasons.

## Cost

The tip grows by about 115 bytes for each such file.

## Tests

`a_withdrawal_of_a_file_without_a_number_outlasts_a_restore_in_any_tip`, and the probe `restore_forgets_a_withdrawal_by_digest`.
