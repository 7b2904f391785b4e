# F637: `up` gives up on a far lab that is still recording its deposits

Found by a run of the probes of [E7](E7-old-lab-restarted-slowly.md), one of which it kept from being staged. It is open.

## How it shows

A far lab has 20,000 generated deposits. `up` says after 120 s that the mesh stopped making progress, and stops it. Side by side on four busy cores, 8bd944f was up after 87 s, and both 270cb5cb and 22a8f862 gave up.

## Cause

`up` counts only labs as progress, and not the deposits that one has recorded. Since [A1's fix](A1-revoked-keys-at-a-restart.md), each call that records them takes one more round trip, so this lab is now at the limit.

## Fix

None has been tried. `up` could count the recorded deposits too. Until then, generate fewer and larger deposits.

## Tests

`probes/up_gives_up_on_a_lab_that_is_recording.py` is expected to fail.
