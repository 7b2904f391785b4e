# F1172: A node never refilled over a thin link, and blamed a peer that was up

Found while staging a lab that is `behind`. No deposit was lost, but the lab stayed with one copy of each.

## How it shows

A lab's node starts on an empty disk, and gets 80 KB a second from its peer. It said for 90 s that the peer did not answer in time, and copied nothing.

## Cause

A peer may be silent for 3 s when it owes an answer. The answer to a request for a file is its first chunk of 256 KB, and only a whole frame ended the silence. Later chunks had 30 s.

## Fix

Any part of a frame ends the silence. The whole frame has the 30 s of any chunk.

## Test

The second half of `checks/probes/operating/missing_labs_all_read_alike.py`, which failed so without the fix.
