# H7: with `log/` on a disk of its own, a lab took no deposit

Found by an independent tester of the core, at 124c1e1f.

## How it showed

Every deposit got 503, "Invalid cross-device link", while `/healthz` and `status` called the lab well. `checks/probes/storage/log_on_its_own_disk_takes_no_deposit.py` shows it.

## Cause

A file is written in `drafts/`, and renamed into `log/`. No rename crosses a mount.

## Fix

If the rename fails so, the draft is copied to a hidden file in `log/`, which is synced and renamed (`library/log/mod.rs`). Uploads and copies from peers both go that way.
A copy that a crash leaves is removed at the next start, and one that cannot be removed holds up an erasure, as any draft does.

Keeping all drafts inside `log/` would spare the copy, but would put raw uploads into every backup. Comparing devices at the start would miss two mounts of one file system.

## Tests

The simulated disk can now refuse renames between folders. `a_log_on_its_own_disk_saves_a_deposit_whole_or_keeps_nothing_of_it`, in `library/tests/crashes.rs`, crashes it at every step of a deposit.

## Cost

In that layout, each deposit's file is written and synced twice. In every layout, an erasure syncs `log/` once more. Neither was timed.
