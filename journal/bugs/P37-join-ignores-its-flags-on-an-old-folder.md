# P37: On an old folder, `join` ignores its flags

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

A member joins again with `--withhold-summary`, `--allow-leaf`, `--listen` or `--data-dir`. The command exits with 0, and none of them reaches `node.toml`.

## Cause

`join_again` is never given the placement.

## Fix

`join` refuses a flag that `node.toml` contradicts, before it uses the invitation. `--peer` and `--peer-listen` were ignored too.
On an invitation that the folder has already used, it only warns, since a service may repeat its first command at every start.

## Tests

`a_flag_that_the_old_file_contradicts_is_refused_and_costs_no_invitation` in `cli/tests/operating`, and the probe `join_ignores_its_flags_on_an_old_folder`.
