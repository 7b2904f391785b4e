# F541: `up` erased a lab whose folder of keys was gone

Found by a tester of the operator's tools.

## How it showed

In a mesh with generated spectra, a lab took a real deposit. `nodes/lab-0000` was removed, and the next `up` emptied `data/lab-0000`, with the only copy of that deposit (`checks/probes/operating/up_erases_a_lab_whose_keys_are_gone.py`).

## Cause

The mark that says that a lab was filled lies beside its keys. Without it, the lab's data folder was emptied and filled again.

## Fix

A folder that has a ledger is never emptied, since only a running node writes one. It counts as filled. That also holds for a lab that fills itself and finds an old order to do so.

## Tests

`a_lab_that_has_lost_its_keys_keeps_its_deposits` in `operating/lost_keys.rs`.

## Cost

None.
