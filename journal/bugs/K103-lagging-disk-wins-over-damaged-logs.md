# K103: A lagging disk won a recovery over two logs that were known to have had more

An independent tester of the keepers' fixes found it. It was a gap in [the fix of P52](P52-damaged-backup-is-restored-in-silence.md).

## How it shows

One replica was stopped, and the other two crashed with a wrong bit each. The directory recovered from the first, and lost an acknowledged command.

## Cause

The winner looked only at its own log.

## Fix

It asks the others for the last entry behind their damage, and waits for the operator if a majority had more. That costs a round trip in each recovery. `a_lagging_disk_does_not_win_over_a_majority_that_is_damaged` is the quick test.

## Tests

The probe `lagging_disk_wins_over_damaged_logs`.
