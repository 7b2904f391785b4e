# P41: After a change of host, `admin found` does not say to revoke the old key

An independent tester of the operator's tools found it. Release 0.3.0 has it. It is open.

## How it shows

A replica's machine that has no `name` gets another address. Neither the command nor `status` mentions the old key, which stays live.

## Cause

`admin/founding` finds former keys by the node's name, which changes with the host.

## Tests

The probe `found_is_silent_about_a_replaced_replica` is expected to fail, and its control to pass.
