# JN49: `status` calls a replica well although its log's file hangs

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

`status` calls a replica well if only its log's file hangs.

## Cause

The trial write goes to another file.

## Proposed fix

Time the real writes.

## Tests

The probe `hung_log_passes_for_well` is expected to fail. It holds every sync of a follower but those of its lock file. After 30 s `/healthz` still says 200, and `status` exits with 0. In the control the lock file hangs too, and both report the disk.
