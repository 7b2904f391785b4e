# CH2: A repeated withdrawal misses a `--revive` whose record is on its way

Found by a reading of the design of [the rule for changes](../named-and-seen.md). 0.5.0 has it too.

## How it shows

An upload with `revive=1` has been judged. The curator calls it off by withdrawing deposit 1 again, which is confirmed. The upload then gets its number, and the scans are searched.
An approval that `lab watch` had not yet used outlasted such a withdrawal too, and so did one for a deposit that was kept since.

## Cause

Only a replacement has a link that the directory can refuse, and a repeated withdrawal changes no count. The watcher ended its approvals by the list, which shows neither change.

## Fix

The commit names the links to the deposits that it revives, and the node and the directory both need them open. The watcher ends its approvals when the tag changes, and one for a replacement when the count of keepings does.

## Cost

The directory's half needs level 18. Below that, only a node that has heard of the withdrawal stops the revival.

## Tests

- `a_repeated_withdrawal_calls_off_a_revival_whose_record_is_on_its_way` in `crates/lab/tests/simulation/late_changes.rs`
