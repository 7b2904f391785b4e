# P54: `lab doctor` says "stopped on purpose" of a node that fails at every start

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

After a restore, the node exits at every start, and the doctor's only finding is `stopped`. That was seen with a missing or damaged `policy.toml`, a `level` that is too new, and a `log/` that links to an unmounted disk.

## Cause

`admin/doctor` made none of those checks.

## Fix

It calls the node's own checks of the level and the policy, without their writes, and looks where `log/` leads. A ledger that cannot be parsed is still named only in the node's log.

## Tests

`the_doctor_names_each_file_that_keeps_a_node_from_starting` in `cli/tests/operating`, and the probe `doctor_misses_why_a_node_cannot_start`.
