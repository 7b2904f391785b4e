# K11: A run of 0.2.0 no longer restores its number from its files

It was found by reading, as what [the corrected readers](../corrected-readers.md) and [F607](F607-deposits-of-earlier-builds-are-not-restored.md) left. It is open.

## How it shows

0.2.0 deposits a run with its identifications. After the upgrade the lab loses its disk, and the same command is refused. Only `--replace=NUMBER` mends the lab, under a new number.
A deposit of an unreleased build can also be restored with other entries, which F607 shows to have no fix.

## Suspected cause

Today's command converts the run to other bytes, and 0.2.0 recorded only the digest of its own conversion.

## Tests

`checks/probes/upgrades/old_run_is_not_restored_from_its_files.py` is expected to fail, and its control to pass.
