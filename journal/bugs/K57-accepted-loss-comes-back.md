# K57: An accepted loss came back after a restart of the directory

An independent tester of the fixes for restores found it. It came from the fix of [K3](K3-forgetful-lab-is-covered.md), and was never in a release.

## How it showed

A loss was accepted while one gateway was down. The replicas restarted, and the gateway returned. The lab was `damaged` again, and was told to repeat the removal of a number that had become another file's.

## Cause

An acceptance held only in the era of its loss, and every restart of the directory begins a new one.

## Fix

A gateway that hears of an acceptance only after its sighting names that acceptance's era in its suspicion (`directory/witness.rs`). The directory lets it hold if its own history has gone through that era.
Ignoring eras would have been simpler, but then one acceptance would hide every later loss of as many deposits.

## Tests

`an_acceptance_answers_only_earlier_sightings_and_outlasts_a_restart`, and the probe `accepted_loss_comes_back`.

## What it cost, and what is left

No format changes. The loss must still be accepted once more if the returning gateway runs 0.3.0 ([K62](K62-old-lab-settles-a-receipt-away.md)), or if the directory no longer has that era among its latest, as after a restore from before it.
