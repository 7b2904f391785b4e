# CL13: `lab approve --all` replaces only one run, and the others are held again

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** unidentified.md: old runs "are held, and `lab approve` replaces them with whole ones". lab-watch.md: "`--all` takes every one".
- **It takes** plain use: two or more old runs. From the code, each run that gets its labels also ends all approvals that wait.
- **What happens.** One of five runs is replaced. An archive of N runs needs N approvals, and uploads all the remaining runs each time.
- **Cause.** `Memory::note_list` in `crates/cli/src/commands/lab/watch/state/mod.rs` counts a *replaced* deposit as gone, which raises `gone_at`. The lab's own tag leaves replaced deposits out.
- **The tester proposed:** Do not count a deposit whose run lives on under `replaced_by` as gone.

## Fix

A deposit that lives on in its replacement ends no approval.

## Cost

Nothing.

## Tests

- [`approving_all_replaces_only_one_run`](../../checks/probes/watch/approving_all_replaces_only_one_run.py)
