# H9: A retired deposit is searched again after a restore

It was found by an independent tester of the core. It is open.

## How it shows

A lab is cut off, and `admin retire` exits with 0. The directory is restored from a backup that is older than the deposit, and a gateway restarts. The lab reaches its leaves again, but not yet the directory. That gateway's answers are `complete`, and have the retired deposit's hit, until the lab reaches the directory.

## Suspected cause

The retirement is given back by its digest alone, which has no number in the restored directory. So the lab does not count as unplaced (`directory/change_feed.rs`), and the new era's notice lists nothing (`directory/state/notices.rs`). The lab vouches for its deposits, and is believed.

## Leads

The tester restarted the gateway on its own disk. Since the fix of [K3](K3-forgetful-lab-is-covered.md), such a gateway remembers the lab, and lists it as `behind`. The cause remains, so the probe now empties that disk. This is not [F395](F395-retirement-misses-a-cut-off-lab.md), since the gateway reads the directory all along.

## Tests

`checks/probes/removals/retired_deposit_returns_after_a_restore.py` is expected to fail, and its control to pass.

It failed on 0.3.0, and has passed in three runs since the fix of [K3](K3-forgetful-lab-is-covered.md), with the lab as `behind`. Nobody has traced whether that mends the cause or only hides it, so the bug stays open.
