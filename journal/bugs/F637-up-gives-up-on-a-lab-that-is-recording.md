# F637: `up` gives up on a far lab that is still recording its deposits

Found by a run of the probes of [E7](E7-old-lab-restarted-slowly.md), one of which it kept from being staged.

## How it shows

A far lab has 20,000 generated deposits. `up` says after 120 s that the mesh stopped making progress, and stops it. Side by side on four busy cores, 8bd944f was up after 87 s, and both 270cb5cb and 22a8f862 gave up.

## Cause

`up` counts only labs as progress, and not the deposits that one has recorded. Since [A1's fix](A1-revoked-keys-at-a-restart.md), each call that records them takes one more round trip, so this lab is now at the limit.

## Fix

A lab is missing from answers until all its deposits are recorded, so answers cannot show this progress. Every 10 s, `up` now also asks the directory how many of the generated deposits it has recorded,
and a new highest count is progress. Only generated deposits count, so a curator who keeps depositing cannot make `up` wait for ever on a mesh that is stuck. The limit of 120 s without progress is unchanged.

## Tests

`probes/up_gives_up_on_a_lab_that_is_recording.py` fails with release 0.2.0, and passes with the fix. The rule has two tests of its own in `mesh/readiness.rs`.
