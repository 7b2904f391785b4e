# G5: A replica whose disk hangs passes for well

It was found by an independent tester of the directory. It is open.

## How it shows

A follower has synced nothing for 45 s. Every `/healthz` gives 200, and `status` exits with 0. The operator restarts another replica, as in an upgrade. That never gets back in, and deposits get 503.

## Suspected cause

Raft applies entries that are not yet synced, and `directory/replica/membership.rs` judges a follower by what it has applied. Nothing watches the writer in `storage/log.rs`.

## Leads

Replicas could report `disk_hangs`, as labs do.

## Tests

`checks/probes/directory/hung_replica_passes_for_well.py` is expected to fail, and its control to pass.
