# F1170: A stopped, frozen, misconfigured and outdated lab all read alike

Found by following the operator's guide. It was in every release.

## How it shows

`status` said only that gateways lacked the lab, with no time and no advice. A lab with one leaf left, or with a full disk, was `ok`.

## Cause

Nobody recorded how a lab had gone. A lab's check-in had one line of text, and a replica forgot it after an hour.

## Fix

`status --lab` and `lab doctor`. [Why a lab is missing](../missing-labs.md) has the design.

## Tests

`checks/probes/operating/missing_labs_all_read_alike.py` stages each fault on real processes, and `checks/probes/upgrades/lab_of_an_old_release_reads_outdated.py` runs a lab of 0.2.0.
Without the fix they fail at once, since the commands do not exist. The rules have tests in `admin/src/diagnosis/`.
