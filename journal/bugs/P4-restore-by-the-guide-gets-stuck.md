# P4, P10: A restore by the guide gets stuck

They were found by independent testers of the operator's tools. They are open.

## How it shows

- P4: two of three replicas' machines are lost. `revoke-certificate` needs their majority, and `admin found` writes no new key without it. `admin certify` gets round that, but repeating the failed revocations then shuts the new replicas out.
- P10: the backup is from before all replicas moved. All three run, and each waits for the other two.

## Suspected cause

`admin/revoking.rs` reads the roster before it notes anything in the folder (P4). The replicas' addresses are only in `tree.json`, which the restore sets back (P10).

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `operating/lost_replicas_get_no_keys.py`
- `operating/backup_from_before_a_move_does_not_start.py`
