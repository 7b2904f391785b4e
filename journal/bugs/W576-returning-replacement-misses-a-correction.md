# W576: A replacement that came back from a lost history missed a later correction

Found by the lab's simulation, in seeds 80,486,389 and 82,050,236, and staged on real processes by the tester of suspected losses.

## How it showed

A lab's `data_dir` and the directory went back to before a replacement. The curator corrected the old deposit while the lab was `damaged`, and then started it on a later copy, as `/healthz` advises.
`complete` answers found the run by the removed disease, and showed it.

## Cause

A replacement takes its predecessor's corrections only until it is published (`Chains::inherits_from`). On the later disk it had long been.

## Fix

The lab answers 409 to a correction of a deposit that may have been replaced in what is lost, until that loss is mended or accepted. `Losses::may_hide_replacement_of` has the rule, which also mends [SU3](SU3-retirement-erases-a-replacement-with-a-receipt.md).
What happens once the loss is accepted, or while nobody knows of it, is [HI1](HI1-abandoned-replacement-meets-a-later-change.md).

## Tests

`returning_replacement_misses_a_correction`, and the simulation's `open_losses.rs`.

## Cost

Such a correction waits until the loss has ended. The lab is in no answer meanwhile.
