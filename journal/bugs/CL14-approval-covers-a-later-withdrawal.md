# CL14: With no fault, `lab watch` revives a run that is withdrawn while an approved file is on its way

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** lab-watch.md: "You are asked again if the file changes, or if the lab withdraws something before the file is sent." CLI-14: an approval ends with the next withdrawal. REM-10, REP-3.
- **It takes** plain use: an approved file that was held beside any withdrawn *or replaced* deposit, and a `withdraw` while its first upload runs. Every watched run that has got its labels has such a predecessor, so a better table for it is enough. The window is one upload of the run.
- **What happens.** The curator approved "the same run as deposit 1 (WITHDRAWN or retired), deposit 2", in which 2 was live. Deposit 2 is then withdrawn, with exit 0, when the lab has under a third of the file. The lab asks about 2 as withdrawn, the watcher answers `revive=1,2` by itself, and all scans are published again for good. If the withdrawal comes a second before the approval, the file is held again, as it should be.
- **Cause.** `sending::deposit` in `crates/cli/src/commands/lab/watch/sending.rs` judges the lab's question with the `gone_at` that it read *before* the upload, and compares only the kind of risk. `Question::yes` then revives every number that the lab names. It is another cause than CL10: `SpectraMesh-Seen` guards only `replace`, and not `revive`.
- **The tester proposed:** Let a `Doubt` keep the digests that the curator was shown, each as live or withdrawn, and answer only a question within those. At the least, hear the lab again between the question and the answer. Let the lab refuse `revive` too if the tag has changed.

## Fix

The lab holds `revive` against the tag too, and the watcher sends the one that it had read before it looked at the approval. See [the rule for changes](../named-and-seen.md).

## Cost

A revival is asked about again after any withdrawal.

## Tests

- [`approval_covers_a_later_withdrawal`](../../checks/probes/watch/approval_covers_a_later_withdrawal.py)
