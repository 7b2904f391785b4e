# TH2: Once a lost deposit is retired and then withdrawn, every upload gets 409, also after an upgrade

Found by the tester of the fixes of copies.

It takes a lost deposit that the administrator retires, as `deposits.md` says, and that the curator then withdraws too. No hashes are lost.

Every unrelated upload gets 409, until somebody shows the file or waives it. The message advises copying a `withdrawn-hashes/` that never had them.

0.5.0 goes on taking files, but leaves the same mark. So a lab that did this under 0.5.0 refuses all uploads from its upgrade on (`upgraded`).

## Cause

`enter` in `lab/machine/requests/removal.rs` sets `Mark::Hashed` unless the number is in `inventory.lost()`, and a retirement takes it out of that set. Since the fix of TO5, `may_be` asks everybody about a marked deposit without hashes.

## Fix

A withdrawal marks a retired deposit only at a node that has its file or its hashes. The marks that 0.5.0 has left are [HA3](HA3-retired-loss-of-050-stops-all-uploads.md).

## What it cost

Nothing that we know of.

## Tests

- The probe [`withdrawing_a_retired_loss_stops_all_uploads`](../../checks/probes/removals/withdrawing_a_retired_loss_stops_all_uploads.py)
- `withdrawing_a_retired_loss_stops_no_upload` in `crates/cli/tests/custody/hashes.rs`
