# O8: `lab doctor` is blind once the replicas have moved

It was found by an independent tester of the operator's tools. It is open.

## How it shows

All replicas move by the guide, and the lab follows. The doctor blames `address` for a well lab, and misses that it is suspended.

## Suspected cause

`admin/doctor/` uses the addresses in `node.toml`, and not those in `tree.json`.

## Tests

`checks/probes/operating/doctor_loses_the_moved_replicas.py` is expected to fail, and its control to pass.
