# SU1: A tip that failed once is not written again, so a restore undoes a correction in silence

Found in 0.5.0 by the tester of suspected losses.

## How it shows, and why

- **Promises.** BACKUP-6, and "No earlier or failed write undoes a confirmed correction."
- **It takes** a moment in which the tip cannot be written, during a correction, and a restore of `data_dir` and the directory at any time before the lab's next change or start. Unlike JN5, it needs no fault of the gateways, which keep no versions of contexts.
- **What happens.** `lab context --disease ""` exits with 0. Half a minute after the fault has ended, the tip is still the old one, and `/healthz` gives 200. After the restore, hits show the disease again, and nothing reports a loss. The same stale tip shows in JN5's probe, for a deposit.
- **Cause.** `TipKeeper::step` in `crates/lab/src/machine/tip.rs` sets `written` before the write, and tries again only if `has_failed && is_awaited`. A restart does not help a correction, since `corrections` is then read from the stale tip.

## Fix

A node confirms nothing that its tip lacks, writes a failed tip again every second, and fails `/healthz` meanwhile. [What a tip has](../what-a-tip-has.md) has the reasons.

## Cost

A node whose tip cannot be written gives 503 for every change.

## Tests

`a_tip_that_has_failed_is_written_again_unasked`, and the probe `failed_tip_is_never_written_again`.
