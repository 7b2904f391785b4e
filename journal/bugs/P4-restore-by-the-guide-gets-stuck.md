# P4, P10: A restore by the guide gets stuck

They were found by independent testers of the operator's tools. P10 is fixed, and P4 is open.

## How it shows

- P4: two of three replicas' machines are lost. `revoke-certificate` needs their majority, and `admin found` writes no new key without it. `admin certify` gets round that, but repeating the failed revocations then shuts the new replicas out.
- P10: the backup is from before all replicas moved. All three run, and each waits for the other two.

## Suspected cause

`admin/revoking.rs` reads the roster before it notes anything in the folder (P4). The replicas' addresses are only in `tree.json`, which the restore sets back (P10).

## What is fixed

A replica that reaches no other after its start asks the registrar where they are, as in [K45](O5-status-misjudges-nodes.md).

## Leads

For P4, we had the folder alone give up a replica's key when the roster cannot be read. The probe still failed, and that step was not reached, so the command asks the directory for something earlier.

## Tests

The probe `backup_from_before_a_move_does_not_start` passes. `lost_replicas_get_no_keys` is expected to fail, and its control to pass.
