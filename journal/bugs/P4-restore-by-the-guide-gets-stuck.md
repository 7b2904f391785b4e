# P4, P10: A restore by the guide gets stuck

They were found by independent testers of the operator's tools.

## How it showed

- P4: two of three replicas' machines are lost. `revoke-certificate` needs their majority, and `admin found` writes no new key without it. `admin certify` gets round that, but repeating the failed revocations then shuts the new replicas out.
- P10: the backup is from before all replicas moved. All three run, and each waits for the other two.

## Cause

Every removal first asks the directory for its era, and failed there (P4). The replicas' addresses are only in `tree.json`, which the restore sets back (P10).

## Fix

If that question fails for a replica's name, the folder notes the replica's keys as lost (`admin/lost_keys.rs`). `admin found` then writes a new key, and names the old one until it is revoked.
We did not note them as revoked, since the mesh still takes them, and the warning would have ended.

A replica that reaches no other after its start asks the registrar where they are, as in [K45](O5-status-misjudges-nodes.md).

## Tests

The probes `lost_replicas_get_no_keys` and `backup_from_before_a_move_does_not_start`.
