# LI1, CO15: The scans of a large withdrawn deposit come back

Found in 0.5.0 by the tester of the limits (LI1), and by the tester of the core (CO15).

One node of three was down while 8 million spectra were saved and withdrawn. It never got their hashes, and saved those scans again.

## Cause

Hashes travelled as one frame. A node left out those of over 128 MiB in silence, which passed for lacking them.

## Fix

They travel in pieces, as files do (`Message::HashFile`, version 18). A node that has hashes and cannot send them breaks the link, and so counts as silent. So does a peer of 0.5.0 that says nothing of a deposit which is so large.

## What it cost

A new message. While only a node of 0.5.0 has such hashes, the others answer uploads with 503.

## Tests

- The probe [`large_withdrawn_deposit_comes_back`](../../checks/probes/removals/large_withdrawn_deposit_comes_back.py)
- The probe [`large_withdrawn_library_is_unknown_to_a_peer`](../../checks/probes/removals/large_withdrawn_library_is_unknown_to_a_peer.py)
