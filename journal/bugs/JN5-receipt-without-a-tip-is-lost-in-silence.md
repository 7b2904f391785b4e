# JN5: A receipt without a tip is lost in silence

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One slow or read-only disk, and later a restore.** A receipt is given although the tip could not be written in 2 s. If the directory and only `data_dir` then go back before a gateway has read that deposit, the loss is silent, which the row of K56 says needs whole machines.

## Cause

The mark that says so lies in the ledger, which goes back too (`distrust_tips` in `crates/lab/src/machine/tip.rs`).

## As the tester of suspected losses staged it

- **Promise.** BACKUP-6: "its tip or any gateway shows the loss."
- **It takes** a tip that cannot be written for the time of one deposit, gateways that are down, and a restore of `data_dir` and the directory.
- **What happens.** The deposit gets 201, and `/healthz` 200. After the restore, answers are `complete` without it. See SU1 for how long that window stays open.

## Fix

A node confirms nothing that its tip lacks, so the mark that excused a missing tip is no longer made. A write that takes 8 s counts as failed until it ends. [What a tip has](../what-a-tip-has.md) has the reasons.

## Cost

A node whose tip cannot be written gives 503 for every change. A withdrawal's hits stop all the same. With this fault in the random schedules, seed 1 failed before the fix.

## Tests

`nothing_is_confirmed_while_the_tip_fails_or_hangs_and_a_withdrawal_holds_all_the_same`, and the probe `receipt_without_a_tip_is_lost_in_silence`.
