# CL19: An approved file is uploaded for ever, and `lab watch --once` never ends

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** archives.md: `--once` "stops when every file has been dealt with". lab-watch.md: a file that may repeat a withdrawn deposit is held, and every file that is not deposited is named with the reason.
- **It takes** plain use: an approved replacement by the whole run, where another, withdrawn deposit had scans of that run, as after a second search.
- **What happens.** The watcher sends the file twice, pauses, and begins again (14 uploads in 90 s). It prints no reason, `lab approve` shows nothing that waits, and `--once` does not end. Nothing is revived.
- **Cause.** The lab asks two questions in turn: first for `replace`, and then about the withdrawn scans. `sending::deposit` in `crates/cli/src/commands/lab/watch/sending.rs` turns any second question into `Outcome::Changed`, and starts again from the first.
- **The tester proposed:** Hold the file with the second question, and keep both answers. An approval of `Replaces` must not then count for `Revives`, as the order of `Risk` would have it (see CL14).

## Fix

The watcher adds the lab's questions up, and holds the file unless the approval covers them all.

## Cost

Nothing.

## Tests

- [`approved_file_is_sent_for_ever`](../../checks/probes/watch/approved_file_is_sent_for_ever.py)
