# SU4: If the machine that took a correction is lost, a restore undoes the correction in silence

Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** BACKUP-6, and `withdrawal.md`: the tip that each node keeps has "the versions of corrected contexts".
- **It takes** a lab of three that goes back with the directory, while the machine that took a correction is lost. The other two keep their tips.
- **What happens.** Hits show the removed disease, and all three nodes give 200. If another of the three machines is lost, the lab reports the context as lost. Deposits and withdrawals are in all three tips.
- **Cause.** Only the node that serves the request calls `note_correction` (`requests/context_change.rs`).

## Fix

Each node's tip takes the corrections from the ledger, whichever node served them. [What a tip has](../what-a-tip-has.md) has the reasons.

## Cost

Every node of a lab writes its tip, and calls the directory, once for each correction.

## Tests

`a_correction_is_missed_although_the_machine_that_took_it_is_lost`, and the probe `correction_is_in_only_one_nodes_tip`.
