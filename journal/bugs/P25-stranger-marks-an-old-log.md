# P25: a stranger marked an old log, and its owner could not start

Found by an independent tester of the fixes of joining. **It came from the fix of [P3](P3-lab-publishes-another-labs-log.md)**, and was never released.

## How it showed

At a lab's first start after the upgrade, its link led to another lab's `log/` for 3 s. The owner was then told that its own log belongs to the other.

## Cause

A node marked any log that had no mark.

## Fix

A node refuses an unmarked log if its ledger expects files, and the log has only files that the ledger does not know (`lab/storage/owner.rs`).
A node whose ledger expects none cannot tell, and still takes and marks the log. That is part of [P13](P13-unmarked-log-is-published.md).

## Tests

`a_log_without_a_mark_is_not_claimed_against_the_ledger` in `owner.rs`, and the probe `stranger_marks_an_old_log`.

## Cost

The first start reads the ledger twice. A node that has lost all its recorded files, and holds one that has no number yet, needs its mark made by hand at the upgrade. The message says so.
