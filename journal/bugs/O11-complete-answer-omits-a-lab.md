# O11, K29: After a restore, a `complete` answer has a member lab in neither list

They were found by independent testers of the operator's tools and of the known issues.

## How it shows

A lab joined after the backup. The directory is restored, and a gateway restarts on its own disk. Its answers are `complete`, and have the lab neither as covered nor as missing. That lasts 0.1 to 0.2 s if the lab is running (O11), and otherwise for as long as it is down (K29).

## Cause

Only the lab itself could bring its membership back. A gateway that had just started took the restored directory's list for the whole.

## Fix

At level 16 a membership is a sealed record, which the [keepers](../keepers.md) save and hand over before any gateway may read. The lab is then missing from answers until it is back.
Raising the level makes such a record for every member. The record has no contact, so a restore still loses that.

The first idea was to use the gateway's file `histories`. That would not have helped a gateway on an empty disk.

A forgotten lab that is gone for good now makes answers `partial` until it is revoked, as any other member does.

## Tests

- `no_restore_undoes_a_removal_or_a_membership_that_most_keepers_have_saved`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/coverage/restarted_gateway_omits_a_running_lab.py`
- `checks/probes/coverage/forgotten_lab_is_in_no_list.py`
