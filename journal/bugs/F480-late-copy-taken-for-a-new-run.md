# F480: `lab watch` takes a copy that never lay beside its run for a new run

Found by a tester of the clients' fixes. It is open.

## How it shows

A run is deposited, and leaves the folder. Then a copy in another format comes, and gets a new name and another table. It is a second deposit.
If the run was withdrawn, and the copy has never had one of its names in the folder, it is searchable again (`probes/watch_takes_a_late_copy_for_a_new_run.py`).

## Cause

The state has only digests of names and of whole files. The copy's bytes are new, and the run is no longer there to be compared.

## What was tried

The fix of [F360](F360-renamed-copy-revives-a-run.md) took a former name for proof of a repeat. That left new runs for good ([F431](F431-new-run-taken-for-a-copy.md)), and was taken back.

A fix needs a fingerprint of the spectra that outlasts any conversion, in a file that must give nothing of a withdrawn run away. None has been tried.
