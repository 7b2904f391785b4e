# TO3, TC5: A node that lacks a retired deposit takes its scans

Found in 0.5.0 by the tester of the operator's tools (TO3), and by the tester of the core (TC5).

A node had refilled, or had been down from a deposit until its retirement. It saved that deposit's scans with no question, where its peers asked.

## Cause

A retired deposit was compared only by its file, which no node fetches.

## Fix

Retired deposits leave their hashes as withdrawn ones do, and peers copy those (`Ledger::removed_files`).

## What it cost

The hashes of retired deposits, twice at each node.

## Tests

- The probe [`refilled_node_revives_a_retired_deposit`](../../checks/probes/removals/refilled_node_revives_a_retired_deposit.py)
- The probe [`node_that_missed_a_retired_deposit_takes_its_scans`](../../checks/probes/removals/node_that_missed_a_retired_deposit_takes_its_scans.py)
