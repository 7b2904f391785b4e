# JN6: An earlier history's context undoes the last correction

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores.** A confirmed correction is lost if both histories of a dispute changed that context, and only the node's log says so. A later disk's copy also wins if nobody knows that the lab went back.

## Cause

Versions of contexts have no order across histories.

## Proposed fix

Report such a context as lost, so that the lab is missing for `where` until the curator gives it again.

## As the tester of suspected losses staged it

- **Promise.** "No earlier or failed write undoes a confirmed correction."
- **It takes** a restore of the machine and the directory, and then a later copy of `data_dir`. The gateways need no fault, since they keep no versions of contexts.
- **What happens.** Hits show a disease that the last correction had removed, and `/healthz` gives 200. With `dispute`, that happens although the operator has kept the later history.
- **Fix.** In a dispute, take the kept side's context where both changed it. Otherwise note the era in each version, and call the context lost if neither era knows the other.
- **Probe.** `earlier_history_undoes_the_last_correction.py`, also with `dispute`

## Tests

[`earlier_history_undoes_the_last_correction`](../../checks/probes/storage/earlier_history_undoes_the_last_correction.py) is expected to fail.

## A try without a level

Refusing changes while a loss is open does not reach it, since nobody knows of a loss in the probe. Where a loss is known, the epoch of the versions leaps already.
A version has no room for a clock or an era at level 17. Nor can a node tell such a disk from one with a write that failed, since both have a higher version than the directory and the tip. It needs the fences of [the journal](../histories.md).
