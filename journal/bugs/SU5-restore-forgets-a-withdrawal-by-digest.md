# SU5: A restore forgets a withdrawal by digest in silence, and an adoption then publishes that file

It is open. Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** REMOVE-4, ASIDE-2, ASIDE-3 and BACKUP-6.
- **It takes** a file that is set aside, `withdraw DIGEST`, and one restore of `data_dir` and the directory. The tip and the hashes beside it stay, so two records are left.
- **What happens.** The lab reports no loss. The file is back in `log/`, and `lab deposits` advises `lab settle --adopt`. That asks nothing, and the withdrawn file is searched. Until then an upload of it gets 409, so the node does know.
- **Cause.** `Tip::sightings` has only numbers, so the loss is not reported (`loss_reporter.rs`). `refuse_revival` in `curators/adoption_questions.rs` goes by the ledger's withdrawn files, while an upload goes by all hashes on the disk.
- **Fix.** Put the withdrawn digests without a number into the tip, and bar them again at the start. Let an adoption compare with the same hashes as an upload.
- **Probe.** `restore_forgets_a_withdrawal_by_digest.py`

## Tests

[`restore_forgets_a_withdrawal_by_digest`](../../checks/probes/removals/restore_forgets_a_withdrawal_by_digest.py) is expected to fail.
