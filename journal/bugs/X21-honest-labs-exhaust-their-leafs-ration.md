# X21: Honest labs were `overloaded`, since they share a ration of long texts

An independent tester of the fixes found it. It came from the fix of [K40](X3-one-researcher-shuts-others-out-of-a-lab.md), and no release has it.

## How it showed

32 idle labs at one leaf had USIs of 417 bytes. A batch of 200 spectra with `k` = 100 and a deadline of 60 s lacked 8 to 13 of them, every time.

## Cause

All labs reply at once, and together they passed the leaf's 24 MiB. The leaf dropped the later replies at once, although the ration refills within a second.

## Fix

A reply that came in pieces, and that lacks only the shared ration, is set aside for up to 5 s (`aggregator/labs.rs`). Each node may have one such reply. The uplink gets long texts no faster than before.

Pausing the lab's link instead would let one researcher's batch hold up everybody's. Charging after the merge comes too late, since merged hits have displaced others and cannot be dropped.

## Tests

The probe is `honest_labs_exhaust_their_leafs_ration`. The five labs of `long_texts_of_many_labs_go_up_in_several_frames` now share one ration, as at a real leaf. That test checks the rule and plays the wait, so only the probe runs the leaf's own waiting.

## Cost

A leaf may hold one more reply of up to 16 MiB for each node. While the shared ration is spent, a lab is still `overloaded` for a second long reply, and for one of under 1 MiB with long texts, which does not come in pieces.
