# O25: A restored registrar tells restored replicas their old addresses

An independent tester of the operators' fixes found it. It is a gap in [the fix of P10](P4-restore-by-the-guide-gets-stuck.md). It is open.

## How it shows

The directory and the administrator's folder are restored from before the replicas moved. They stay `joining`, although `admin.toml` is corrected.

## Cause

The registrar gives only the addresses that it has learnt.

## Tests

The probe `restored_registrar_tells_old_addresses` is expected to fail, and its control to pass.
