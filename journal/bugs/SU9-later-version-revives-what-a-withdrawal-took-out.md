# SU9: A later version of a library revives the scans that a withdrawal took out of it

Found in 0.5.0 by the tester of suspected losses.

A library was withdrawn for one patient's scans, and a clean version replaced it. The next version had those scans again, and `--replace=2` saved it with no word.

## Cause

A replacement was excused from every reading of its chain, whatever its target had.

## Fix

A reading that a curator has withdrawn is excused only for the scans that the target has too (`has_scans_beyond`).

## What it cost

Such a replacement reads the hashes of both deposits. [HA2](HA2-later-version-revives-what-a-replacement-took-out.md) is what remains.

## Tests

- The probe [`later_version_revives_what_a_withdrawal_took_out`](../../checks/probes/removals/later_version_revives_what_a_withdrawal_took_out.py)
- `a_replacement_is_asked_only_about_withdrawn_scans_that_its_target_lacks` in `crates/cli/tests/custody/hashes.rs`
