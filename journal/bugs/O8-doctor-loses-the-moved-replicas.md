# O8: `lab doctor` is blind once the replicas have moved

It was found by an independent tester of the operator's tools.

## How it shows

All replicas move by the guide, and the lab follows. The doctor blames `address` for a well lab, and misses that it is suspended.

## Cause

`admin/doctor/` uses the addresses in `node.toml`, and not those in `tree.json`.

## Fix

The doctor reads `tree.json` with the node's own code, and dials each replica at all the addresses that the node would try. It cost nothing.

## Tests

The probe `doctor_loses_the_moved_replicas`.
