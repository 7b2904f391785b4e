# P37: On an old folder, `join` ignores its flags

An independent tester of the operator's tools found it. Release 0.3.0 has it. It is open.

## How it shows

A member joins again with `--withhold-summary`, `--allow-leaf`, `--listen` or `--data-dir`. The command exits with 0, and none of them reaches `node.toml`.

## Cause

`join_again` is never given the placement.

## Leads

It should refuse a flag that differs from the file.

## Tests

The probe `join_ignores_its_flags_on_an_old_folder` is expected to fail, and its control to pass.
