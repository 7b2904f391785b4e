# TH2: Once a lost deposit is retired and then withdrawn, every upload gets 409, also after an upgrade

It is open. Found by the tester of the fixes of copies.

It takes a lost deposit that the administrator retires, as `deposits.md` says, and that the curator then withdraws too. No hashes are lost.

Every unrelated upload gets 409, until somebody shows the file or waives it. The message advises copying a `withdrawn-hashes/` that never had them.

0.5.0 goes on taking files, but leaves the same mark. So a lab that did this under 0.5.0 refuses all uploads from its upgrade on (`upgraded`).

## Cause

`enter` in `lab/machine/requests/removal.rs` sets `Mark::Hashed` unless the number is in `inventory.lost()`, and a retirement takes it out of that set. Since the fix of TO5, `may_be` asks everybody about a marked deposit without hashes.

## A sound fix

Mark a retired deposit only where a node has its file or its hashes. For the marks that 0.5.0 has left, do not count one on a deposit that was retired before its withdrawal, or name this case in the changelog.

## Tests

The probe [`withdrawing_a_retired_loss_stops_all_uploads`](../../checks/probes/removals/withdrawing_a_retired_loss_stops_all_uploads.py) is expected to fail, also with `upgraded`, which needs `SPECTRAMESH_LAST`.
