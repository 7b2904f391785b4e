# G10: An unfinished `--replace` brings a retired run back

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

A `--replace` fails, and its file stays on one node of three, which stops. `admin retire` of the run's only deposit exits with 0, and hits stop. The node returns, and the run is searched as deposit 2, with its disease. No receipt was ever given for that. `withdraw` and `DELETE /v1/files/DIGEST` hold.

## Suspected cause

By reading, only a withdrawal leaves `LineMark::Closed` (`close` in `lab/machine/line_keeper.rs`). It is [S1](S1-unfinished-replacement-revives-a-run.md) for retirements.

## Leads

A lab could close a run's line when it learns that the run is retired. Nothing has been tried.

## Tests

The probe `unfinished_replacement_revives_a_retired_run` is expected to fail, and its control to pass.
