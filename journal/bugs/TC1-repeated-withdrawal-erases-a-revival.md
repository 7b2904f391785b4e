# TC1: A repeated `withdraw DIGEST` erased a later deposit, and said that it withdrew nothing

Found in 0.5.0 by the tester of the core.

## How it showed

An upload got 503, and the curator erased its file with `withdraw DIGEST`. The file was later published on purpose with `--revive 0`, and got a receipt with another digest.
The first command was then repeated, as the guide asks after a restore. It exited with 0 and listed no deposit, and the revived deposit was erased.

## Cause

`withdraw_file` in the curators' API also withdrew the latest reading of the named file, and its reply did not name that.

## Fix

The request takes along only the later readings that have no number. If one is live, the answer is 409 with its number and digest. `Removal` decides that, which also mends [TC2](TC2-lagging-node-leaves-a-withdrawn-file.md).

## Tests

`repeated_withdrawal_erases_a_revived_file`, and two scenes in the simulation's `withdrawal_races.rs`.

## Cost

A script that withdrew a revived file by its first digest must now use the digest of the revival's receipt.
