# L8: Two `follow` commands that overlapped both printed a match

Found by an independent tester of clients.

## How it showed

A second `follow --once` started, as by cron, while the first waited for paused gateways. Both printed the match.

## Cause

Each read the state at its start, and neither took a lock.

## Fix

`follow` locks a file beside the state before it reads that, and a second one fails at once. Waiting would pile up processes under cron. The state itself cannot carry the lock, since each save replaces its file.

## Cost

An empty file, `FILE.follow.json.lock`, stays. A file system without locks gives no protection, as for `identify`.

## Tests

`one_follow_at_a_time_uses_a_state` in `crates/cli/tests/operating/obeyed_flags.rs`. The probe is `overlapping_follows_print_a_match_twice.py`.
