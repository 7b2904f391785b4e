# F93: one lab's searches of its own history slowed every other lab

Found by the reviewer of an earlier fix.

## How it showed

In the review of [E5](E5-directory-outgrows-memory.md). A lab with 250,000 records kept sending names for deposits that it did not have. Another lab's record then took 1.04 s,
and 0.03 s without that (`checks/probes/freshness/lab_searches_its_whole_history.py`).

## Cause

Each such call looks through all of the lab's volumes. Only reads of files took turns. For the volumes still in memory a search never gave up its thread, and a lab may have 32 calls under way.

## Fix

All of a lab's searches together look through one volume at a time, and let other tasks run after each. Those for the administrator's retirements do not wait behind them.

## Tests

The probe, since this is a matter of timing.

## Cost

Such a lab can still keep one core of each replica busy. A lab's searches no longer run side by side.

## Review

The probe passes on the fixed build. By reading, turns are given in order and a call that times out gives its turn up, so a lab's withdrawal of an old deposit waits for at most one volume of each of its other calls.
A lost file can make one such turn as long as a call's timeout, for that lab only. An ordinary deposit needs no turn unless the lab has volumes that it has not checked.
