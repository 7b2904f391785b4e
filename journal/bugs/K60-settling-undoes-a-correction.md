# K60: `lab settle` undoes a confirmed correction of a context

An independent tester of the fixes for restores found it. It did not come from a fix: 0.3.0 has it too, and the fix of [K2](K2-settling-drops-a-receipt.md) left it. It is open.

## How it shows

Both histories have a file after the disputed number, and its context was corrected in the directory's. The operator keeps the lab's side. `complete` answers then go by the old context, with no warning.
A record that gets a new number loses its context too, which `lab deposits` and `/healthz` do say.

## Suspected cause

`rescue_losers` skips a file that the ledger has, and opens no context of those that it appends (`lab/machine/directory_read.rs`). The node reads contexts only after the directory has dropped them.

## Leads

The node must read the losing records' contexts by digest, and have them on two disks, before it settles. It also needs a rule for two versions from different histories. That is a new stage of settling, and has not been tried.

## Tests

`checks/probes/directory/settling_undoes_a_correction.py` is expected to fail, and its control to pass.

Another tester found the same by the probe `settling_loses_renumbered_contexts`, in which a filter misses the renumbered deposit. It is expected to fail too.
