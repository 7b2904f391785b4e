# E10: a snapshot stalled the directory, and a far gateway never read it

Found by the testers of 8bd944f.

## How it showed

With one replica down, every deposit waited for as long as the leader took to write a snapshot (`checks/probes/directory/snapshot_stalls_directory_with_one_down.py`).
A gateway on a link of 4 Mbit/s never got through a directory of 10 MB, and refused every search (`checks/probes/coverage/far_gateway_never_reads_directory.py`).

## Cause

While a replica is away, Raft keeps asking for the last snapshot, in the task that applies entries. That read the file under the lock which
the writing of the next snapshot holds. The gateway asked for pages of 8 MB, gave each 12 s, and never asked for less.

## Fix

- A replica keeps its last snapshot in memory, so handing it to Raft waits for no disk. A file that decays no longer reaches another
  replica either, so [E3](E3-replica-never-catches-up.md)'s check before each transfer is gone.
- `paging.rs` sizes the pages: four times as large after one that came within 2 s, and a quarter after a failure, between 32 KB and 8 MB.

## Tests

`the_last_snapshot_can_be_had_while_the_next_is_written` in `storage/tests.rs`, and `tests/slow_links.rs`.

## Cost

A replica needs memory for one encoded snapshot all the time, and not only while it writes one. A gateway that starts takes one more page to reach the
largest size, and after an outage of the directory it begins with small ones.

## Review

The change was read, and no fault was found. The test of a decayed snapshot has a new name and the same assertions.
