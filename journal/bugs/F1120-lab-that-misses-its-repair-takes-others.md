# F1120: a lab that misses its repair takes other labs out of the answer

Found by reading, and never released.

## How it shows

A lab answers a search, and stalls before the repair. The answer then also lacks the other labs of its region, as `deadline`. It is still exact.

## Cause

The repair had only the spectra whose guesses were too high. The lost lab's hits for the other spectra may have displaced hits in its region's merged reply, so that region needed a third trip.

## Fix

[A repair is the whole batch](../whole-repairs.md), with thresholds that rest on no single lab.

## Tests

`a_lab_that_stalls_before_its_repair_costs_no_other_lab` in the simulation of `search`, and three tests in `changing_pins/guessed.rs`. All failed without the fix.
