# G10: An unfinished `--replace` brings a retired run back

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it showed

A `--replace` fails, and its file stays on one node of three, which stops. `admin retire` of the run's only deposit exits with 0, and hits stop. The node returns, and the run is searched as deposit 2, with its disease. No receipt was ever given for that. `withdraw` and `DELETE /v1/files/DIGEST` hold.

## Cause

Only a withdrawal left `LineMark::Closed`. It is [S1](S1-unfinished-replacement-revives-a-run.md) for retirements.

## Fix

[One rule](../lines.md#what-ends-a-line) covers it. Each node closes a line when it hears of a retirement, and reads the directory between a replacement's record and its publication. A curator who brings a retired run back with `--replace=NUMBER` now makes a revival, which that mark does not bar.
A replacement that had its number before the retirement may still be published, as if it had come first.

## What failed on the way

The simulation found both. A node took a peer's retired numbers without its withdrawals, mistook a replaced deposit for a retired one, and withdrew the replacement. It now takes the two only together.
And the revival of a replacement that was retired before it was published left the first reading searched. It now withdraws that too.

The new schedules also showed an older bug. A correction did not outrank the context of a replacement that was retired before it took over, and the next replacement inherited that one.
It now does.

## Tests

The simulation checks that no replacement which is recorded after a retirement is searched, and 2 of 600 schedules failed that. The quick test is `a_replacement_that_began_before_a_removal_or_a_keeping_is_refused_and_erased`, and the probe is `unfinished_replacement_revives_a_retired_run`.

## Cost

A replacement waits for one more read of the directory.
