# K33, O12: After a restore, a revoked key or token works

They were found by independent testers of the known issues and of the operator's tools. They are open.

## How it shows

- K33: the restored replicas start 10 s before the other nodes. A revoked administrator makes a token and retires a deposit, and both last. If the replicas are lost just after a revocation, that key works for good.
- O12: a sheet of 5,000 researchers was added since the backup. A gateway that has lost its disk answers a revoked token for 25 s.

## Suspected cause

The directory's probation ends after 2 s, whoever has spoken (`directory/replica/probation.rs`). A gateway gives back records that revoke nothing before those that do (`directory/held.rs`).

## Leads

A removal should succeed only once more than half of the gateways and aggregators have saved it, and a new era should open only when half have handed theirs over. That needs a new level.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `access/restored_directory_obeys_a_revoked_key.py`
- `access/large_sheet_delays_a_revoked_token.py`
