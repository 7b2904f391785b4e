# M10: The guide's `/mnt/index` was read-only under our unit

It was found by an independent tester of outside formats and services.

## How it shows

The sizing guide has the operator mount a `tmpfs` for `shared_memory_dir`. With that folder read-only, the node exits, and blames free space and permissions. The unit was only read, and not run.

## Cause

`deploy/spectramesh@.service` has `ProtectSystem=strict`, and the guide does not say to add the mount to `ReadWritePaths`.

## Fix

The unit lets the node write to `/mnt/index` if that exists, and the guide says what to do for another folder. An installed unit must be copied again.

## Tests

The probe `operating/index_mount_is_read_only_under_the_unit.py`. It reads both files, and does not run systemd.
