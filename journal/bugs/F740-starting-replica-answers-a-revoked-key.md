# F740: a replica that starts can tell a revoked key its status

Found by `checks/probes/upgrades/old_mesh_is_upgraded.py` on a busy machine. Release 0.2.0 has it.

## How it shows

In the scene `after_a_long_history`, all nodes start at once, and a revoked lab's key gets an answer to its `Status` call from some replica. That was seen in three runs of three on busy cores:
from 8bd944f and from 0.2.0 to a later build, and from 0.2.0 to itself. On a busier machine, the scene `after_a_clean_stop` showed it too.

## Cause

A replica was down while the key was revoked. At its start it asks the others whom they turn away, but they are still reading their logs, and it must not wait for them for ever.
Every call that reads or changes the directory's state then waits for the replica's admission, which comes after the revocation in the log. `Status` did not. It tells the phase, the term, three counters and what the replica waits for.

## Fix

Until its admission, a replica tells its status only to administrators. They need it just then, to see why there is no majority. Other nodes use the call only as a sign of life, and a refusal is one too.

A replica that hears from nobody cannot know that an administrator's key was revoked while it was down. Such a key is served as an administrator's, except for calls that need a majority, until one other replica answers.
The list of revoked keys is also given to any caller that is not on it, since starting nodes need that list.

## Tests

`old_mesh_is_upgraded.py after_a_clean_stop` failed without the fix. `a_replica_that_may_have_missed_a_revocation_tells_only_administrators_its_status` in `directory/src/tests/revoked_keys.rs` stages the scene without a race.
