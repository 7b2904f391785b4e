# K33, O12: After a restore, a revoked key or token works

They were found by independent testers of the known issues and of the operator's tools.

## How it shows

- K33: the restored replicas start 10 s before the other nodes. A revoked administrator makes a token and retires a deposit, and both last. If the replicas are lost just after a revocation, that key works for good.
- O12: a sheet of 5,000 researchers was added since the backup. A gateway that has lost its disk answers a revoked token for 25 s.

## Cause

The directory's probation ended after 2 s, whoever had spoken, and however much they still had to give back. A revocation also succeeded before any other node had saved it.

## Fix

At level 16, a removal succeeds only once more than half of the gateways and aggregators have saved it, and a new era opens only when half have handed everything over.
[Keepers](../keepers.md) has the options, the cost and the limits. Below level 16 the bug remains.

## Tests

- `no_restore_undoes_a_removal_or_a_membership_that_most_keepers_have_saved`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/access/restored_directory_obeys_a_revoked_key.py`
- `checks/probes/access/large_sheet_delays_a_revoked_token.py`
