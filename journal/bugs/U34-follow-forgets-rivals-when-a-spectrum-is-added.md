# U34: `follow` forgets a rival if its file changes while the rival's lab is down

Found by an independent tester of the clients' fixes.

## How it shows

A rival at one lab rules a match out. That lab is down, and a spectrum is appended to the file. `follow --once` prints the match.

## Cause

A batch's key is the digest of all its spectra. `forget_batches` in `cli/src/commands/follow` drops the changed batch, and keeps no rivals, which the fix of [U8](U8-follow-misleads.md) does after a withdrawal.

## Fix

The state has a digest of the peaks of each spectrum and decoy. When a batch is forgotten, its hits and rivals go to the same peaks in the new batches, as rivals. They count until their lab answers.
A new title, another tolerance and another list of gateways change a batch's key too, and are mended with it. Python and the page keep nothing from one file to the next.

## Cost

The state grows by 70 bytes for each spectrum. A state of 0.3.0 gets its digests at the first start, so a file that changes before that still loses its rivals.

## Tests

`follow_forgets_rivals_when_a_spectrum_is_added.py`, and `a_rival_follows_its_spectrum_through_changes_of_the_file_until_its_lab_answers` in `follow/state.rs`.
