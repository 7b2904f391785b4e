# F637: `up` gives up on a far lab that is still recording its deposits

Found by a run of the probes of [E7](E7-old-lab-restarted-slowly.md), one of which it kept from being staged.

## How it shows

A far lab has 20,000 generated deposits. `up` says after 120 s that the mesh stopped making progress, and stops it. Side by side on four busy cores, 8bd944f was up after 87 s, and both 270cb5cb and 22a8f862 gave up.

## Cause

`up` counts only labs as progress, and not the deposits that one has recorded. Since [A1's fix](A1-revoked-keys-at-a-restart.md), each call that records them takes one more round trip, so this lab is now at the limit.

## Fix

A lab is missing from answers until all its deposits are searchable, so answers cannot show this progress. Every 10 s, `up` now asks the replicas how many entries they have applied, and a new highest count is progress.
It does so only in a mesh that has never run. Nobody else has a token then, so no curator can make it wait for ever on a mesh that is stuck. The limit of 120 s without progress is unchanged.

Two fixes came before it, and both failed on 30,000 deposits:

1. **The deposits that the directory has recorded** ("Let up finish any filling, and wait for a lab that records deposits"). The lab was `unproven` for 100 to 200 s while that count rose, and then `behind` for 90 s or more while it stood still.
2. **Those, and the deposits that each node has made searchable** ("Count deposits that become searchable as progress of up"). We had guessed that the lab spent the second stretch on its index.
   It was idle, and its count stayed at 0 until the end. `up` gave up after 333 s. The directory's log grew all that time, which led to the fix, and to [F741](F741-generated-deposits-are-recorded-slowly.md).

## Tests

`checks/probes/storage/old_lab_restarts_slowly.py` could not be staged with release 0.2.0, because `up` gave up. It passes with the fix. The rule has two tests of its own in `mesh/readiness.rs`.
`checks/probes/operating/up_gives_up_on_a_lab_that_is_recording.py` also wants the mesh up within 300 s, which it often is not. It is unchanged, and now belongs to F741.
