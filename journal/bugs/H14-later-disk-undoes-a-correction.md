# H14: Mending a lab by a later copy of its disk undid a correction

An independent tester of the core found it. 0.3.0 has it too.

## How it showed

A lab of one node goes back together with the directory. While it is `damaged`, its curator removes a deposit's disease. The node is then started on a later copy of its disk, and hits showed the disease again.

## Cause

A version begins with the count of starts, as in [H2](S2-confirmed-correction-is-undone.md). Here the directory and the only ledger had both lost that count.

## Fix

Before a correction, the node asks the directory whether the lab is known to have lost anything. If so, the count leaps by a million, which no lost copy has reached by counting.

## Tests

`a_correction_after_a_loss_outranks_the_lost_disks` in `lab/machine/contexts/versions.rs`, and the probe `later_disk_undoes_a_confirmed_correction`.

## What it cost, and what is left

A correction takes one more read of the directory. If [nobody knows](K56-loss-that-no-gateway-saw.md) that the lab went back, the later copy can still win. So can one that has leapt after a loss of its own.
