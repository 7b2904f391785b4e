# F740: a replica that starts can tell a revoked key its status

Found by `probes/old_mesh_is_upgraded.py` on a busy machine. It is open, and release 0.2.0 has it too.

## How it shows

In the scene `after_a_long_history`, all nodes start at once, and a revoked lab's key gets an answer to its `Status` call from some replica. That was seen in three runs of three on busy cores:
from 8bd944f and from 0.2.0 to a later build, and from 0.2.0 to itself. The scenes with a short history held. No other call was tried with such a key.

## Cause

Not traced. The keys that worked were revoked while one replica was down, and a key that was revoked before that did not work. So that replica probably asks the others while they are still reading their long logs,
hears nothing, and then answers `Status`, which needs no majority.

## Fix

None has been tried.

## Tests

It has no probe of its own. `old_mesh_is_upgraded.py` is not marked as expected to fail, since it guards the upgrade, so `.ci/rest` fails when this shows.
