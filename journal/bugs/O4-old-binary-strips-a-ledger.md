# O4: 0.2.0 runs on an upgraded lab's folder, and strips its ledger

It was found by an independent tester of the operator's tools. It is open.

## How it shows

A lab's node of 0.2.0 takes each `revision=3` line of `ledger` for damage, and writes the file anew without those lines and without the contexts. If the directory is restored before the right binary has run again, numbers change their files, in `complete` answers.

## Suspected cause

The ledger has no version (`lab/storage/ledger_file.rs`), and nothing in a lab's folder makes 0.2.0 stop.

## Leads

By reading, 0.2.0 refuses today's file `revocations`, so every node could write one at its start. An unknown line with a good checksum should stop a node.

## Tests

`checks/probes/upgrades/old_binary_strips_a_labs_ledger.py` is expected to fail, and its control to pass.
