# W300: After an orderly shutdown, one replica that does not return stops all searches

A stress test of 0.4.0 found it. It is fixed, unless the machines have rebooted. `status` then names the command that helps.

## Cause

A recovery needed every slot, since any one disk may be old.

## Fix

A majority whose machines' memory proves their disks recovers by itself ([witnesses-for-restarts.md](../witnesses-for-restarts.md)).

## Tests

`two_replicas_return_from_a_shutdown.py` failed before the fix. The promise check has the episode `short_of_a_replica`.
