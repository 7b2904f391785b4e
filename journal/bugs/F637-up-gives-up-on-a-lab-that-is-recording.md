# F637: `up` gives up on a far lab that is still recording its deposits

Found by a run of the probes of [E7](E7-old-lab-restarted-slowly.md), one of which it kept from being staged.

## How it shows

A far lab has 20,000 generated deposits. `up` says after 120 s that the mesh stopped making progress, and stops it. Side by side on four busy cores, 8bd944f was up after 87 s, and both 270cb5cb and 22a8f862 gave up.

## Cause

`up` counts only labs as progress, and not the deposits that one has recorded. Since [A1's fix](A1-revoked-keys-at-a-restart.md), each call that records them takes one more round trip, so this lab is now at the limit.

## Fix

A lab is missing from answers until all its deposits are searchable, so answers cannot show this progress. Every 10 s, `up` now also counts the generated deposits that the directory has recorded,
and those that each node has made searchable. A new highest sum is progress. Only generated deposits count, so a curator who keeps depositing cannot make `up` wait for ever on a mesh that is stuck. The limit of 120 s without progress is unchanged.

The first fix counted only the records, and the probe still failed on a busy machine. With 30,000 deposits the lab was `unproven` for 100 s while it recorded them, and then `behind` for another 90 s while it made them searchable.
The lab's own `deposits_recorded` is of no use here, since it stays at 0 until the last one is recorded.

## Tests

`probes/up_gives_up_on_a_lab_that_is_recording.py` fails with release 0.2.0, and passes with the fix. The rule has two tests of its own in `mesh/readiness.rs`.
