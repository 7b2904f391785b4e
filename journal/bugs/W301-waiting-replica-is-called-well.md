# W301: A replica's `/healthz` says `ok` while it serves nobody

A stress test of 0.4.0 found it. It is fixed.

## Cause

A restarted directory refuses all calls until half of its keepers have reached it. `status` showed that, but `/healthz` looked only at whether the replica had a leader.

## Fix

It answers 503 meanwhile, with the keepers to start and the command that goes on without them.

## Tests

`replica_that_serves_nobody_is_called_well.py` failed before the fix.
