# U34: `follow` forgets a rival if its file changes while the rival's lab is down

Found by an independent tester of the clients' fixes. It is open.

## How it shows

A rival at one lab rules a match out. That lab is down, and a spectrum is appended to the file. `follow --once` prints the match.

## Cause

A batch's key is the digest of all its spectra. `forget_batches` in `cli/src/commands/follow` drops the changed batch, and keeps no rivals, which the fix of [U8](U8-follow-misleads.md) does after a withdrawal.

## Leads

The state does not say which spectrum a list of hits belongs to. With a digest for each, the hits could go over to the new batch as rivals. That has not been tried.

## Tests

`follow_forgets_rivals_when_a_spectrum_is_added.py` is expected to fail.
