# K56, CO14: If the directory and a lab's whole machines go back, a deposit or a withdrawal is lost in silence

**It is open.** A review of 0.5.0 found that what was left can be cured, as [the end of this page](#what-is-still-open) says. The text up to there is older.

A lab saved a deposit while the gateways were down. It then went back together with the directory, and answers were `complete` without that deposit. A corrected context went back in the same way.

## Cause

Only gateways outlasted both restores. No receipt waits for them, and they keep nothing of contexts.

## Fix

Each node keeps [a tip](../digests-for-removals.md#the-tip) outside its `data_dir`, and a receipt waits for it. A lab that lacks something of a tip is `damaged` before it is confirmed. A lost correction counts as a lost context.

If the lab's whole machines go back too, nothing is left that could know. That was taken for an inherent limit.

## Tests

The probe `loss_that_no_gateway_saw_is_silent`, and the simulation's `tips.rs`. A random schedule fails if a lab is confirmed without a deposit that a tip has, and no loss is on record.

## What is still open

### How it shows

**Restores.** The directory and a lab's whole machines go back. A deposit or a withdrawal that no gateway had read is then lost in silence, and answers are `complete`. For a lab of one node this is one image and one backup.

### Cause

A receipt waits only for the lab and the directory (`crates/lab/src/machine/tip.rs`, `crates/directory/src/witness.rs`).

### Proposed fix

Let a receipt wait until the keepers have saved the lab's count and hash, as a removal already does.

## As the tester of suspected losses staged it

- **Promises.** BRIEF-2 and GEN-3.
- **It takes** the gateways being down during a deposit or a withdrawal, and a restore of the lab's machine and the directory.
- **What happens.** Answers are `complete` without the deposit, or with the withdrawn one. All four aggregators ran throughout and kept their disks, so the limit's "every disk that knew of it" is a choice of design.
- **Fix.** A receipt waits until most keepers have the lab's count and hash.
- **Probe.** `receipt_that_no_gateway_saw_is_lost_with_a_machine.py`, also with `withdrawal`

## As the tester of the core staged it

- **Promise.** Promises 1 and 2, and "a number never changes its content". It is listed as an inherent limit.
- **It takes** two restores, of changes that were made while the gateways were down.
- **What happens.** The answer is `complete`, has the withdrawn deposit, and lacks the confirmed one. The next file gets the number 2, which another receipt has.
- **Cause.** A receipt waits only for the lab's tip and the directory (`crates/lab/src/machine/tip.rs`, `crates/directory/src/witness.rs`).
- **A sound fix.** Let a receipt wait until the keepers have saved the lab's count and hash.
- **Probe.** `whole_machines_go_back_in_silence.py`

[`receipt_that_no_gateway_saw_is_lost_with_a_machine`](../../checks/probes/storage/receipt_that_no_gateway_saw_is_lost_with_a_machine.py) and [`whole_machines_go_back_in_silence`](../../checks/probes/storage/whole_machines_go_back_in_silence.py) are expected to fail.
