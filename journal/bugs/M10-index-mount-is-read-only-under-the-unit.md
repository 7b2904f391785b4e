# M10: The guide's `/mnt/index` is read-only under our unit

It was found by an independent tester of outside formats and services. It is open.

## How it shows

The sizing guide has the operator mount a `tmpfs` for `shared_memory_dir`. With that folder read-only, the node exits, and blames free space and permissions. The unit was only read, and not run.

## Suspected cause

`deploy/spectramesh@.service` has `ProtectSystem=strict`, and the guide does not say to add the mount to `ReadWritePaths`.

## Tests

`checks/probes/operating/index_mount_is_read_only_under_the_unit.py` is expected to fail, and its control to pass.
