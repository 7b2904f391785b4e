# W241: A run whose replacement is lost in a restore has no reading left

It is partly fixed. A review of 0.5.0 found that the rest can be cured too, so [that is still open](#what-is-still-open).

The lab's simulation had excused it. A deposit's withdrawal outlasted the record of the replacement that had caused it: a ledger had lost that line, or a later disk came back after the number had gone to another file.
If no tip showed the loss, the lab gave the directory the withdrawal, and was covered with neither reading.

## Fix

The lab now reports a loss first, and is `damaged` until its curator accepts that. What is left after the acceptance was taken for an inherent limit. See [the design](../only-a-whole-replacement-takes-over.md).

## Tests

`a_withdrawal_that_outlasts_its_replacements_record_makes_the_lab_damaged`, and the schedules of `no_run_loses_its_last_reading_in_silence`.

## What is still open

### How it shows

A run whose replacement is lost has no reading once the curator accepts the loss, although the first reading had a receipt. Seed 82,003,193 shows two histories that each erase what the other kept.

### Cause

A replacement erases its predecessor at once.

### Proposed fix

Keep a replaced file, unsearched, for a set time.

**Seen in part, once.** After an accepted loss and another replacement, a node on the abandoned disk erased that history's replacement, and had no reading left. The lab was `damaged` and named the file, so no promise is broken.

### The test of what is open

The probe `lost_replacement_leaves_no_reading` is expected to fail. A run is replaced. The directory goes back, and the lab's disk loses the replacement's file and its line in the ledger. Once the curator has accepted the loss, the run has no hit. In the control the lost deposit is another file, and the run keeps its reading.
