# JN5: A receipt without a tip is lost in silence

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One slow or read-only disk, and later a restore.** A receipt is given although the tip could not be written in 2 s. If the directory and only `data_dir` then go back before a gateway has read that deposit, the loss is silent, which the row of K56 says needs whole machines.

## Cause

The mark that says so lies in the ledger, which goes back too (`distrust_tips` in `crates/lab/src/machine/tip.rs`).

## Proposed fix

Give 503 while no tip of the lab has the number.

## As the tester of suspected losses staged it

- **Promise.** BACKUP-6: "its tip or any gateway shows the loss."
- **It takes** a tip that cannot be written for the time of one deposit, gateways that are down, and a restore of `data_dir` and the directory.
- **What happens.** The deposit gets 201, and `/healthz` 200. After the restore, answers are `complete` without it. See SU1 for how long that window stays open.
- **Fix.** Give 503 while no tip of the lab has the number.
- **Probe.** `receipt_without_a_tip_is_lost_in_silence.py`

## Tests

[`receipt_without_a_tip_is_lost_in_silence`](../../checks/probes/storage/receipt_without_a_tip_is_lost_in_silence.py) is expected to fail.
