# JN22: A restore forgets a confirmed block in silence

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores.** A lone node whose whole machine goes back together with the directory forgets a block in silence. So does one that is restored before the directory has heard of the change.

## Cause

The tip has no count of the policy's changes, and lies beside the policy.

## Proposed fix

The keepers save that count, as for K56.

## As the tester of suspected losses staged it

- **Promises.** ACCESS-1 and GEN-2.
- **It takes** one restore of a lone node's machine and the directory. All gateways and aggregators keep running.
- **What happens.** 10 of 10 answers give the blocked researcher the hit, and `/healthz` gives 200. The page of limits has no row for this.
- **Fix.** Make the count of the policy's changes a sealed record, which keepers save.
- **Probe.** `restored_machine_and_directory_forget_a_block.py`

## Tests

[`restored_machine_and_directory_forget_a_block`](../../checks/probes/access/restored_machine_and_directory_forget_a_block.py) is expected to fail.
