# O22: A lab whose `log/` alone takes no writes is called well

An independent tester of the operators' fixes found it. It was a gap in [the fix of P34](P34-status-calls-a-lab-with-a-dead-disk-well.md).

## How it showed

`log/` was a link to a folder that became read-only. Deposits got 503, and `/healthz` gave 200.

## Cause

The trial wrote only among the drafts.

## Fix

The trial also asks the system whether `log/` may be written. If that folder is on another file system than the drafts, it writes and syncs a byte there too.
It does not always write there, since a file that comes and goes can trouble a backup of `log/`.

## Tests

The quick test is `a_trial_write_fails_if_the_log_alone_takes_no_file`, and the probe is `trial_write_misses_the_disk_of_the_log`.

## What it cost

A `log/` on a disk of its own holds a file `.draft-*` for a moment in each minute.
