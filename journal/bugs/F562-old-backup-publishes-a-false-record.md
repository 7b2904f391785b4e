# F562: a backup that an earlier release wrote can give a receipt's number to another file

Found by the developer who fixed [F353](F353-restore-renumbers-receipts.md), of which it is the rest. It is open, and has been shown only in simulation.

## How it shows

Under an earlier release, a leader that was cut off logged a record and a `Publish` for it, while the next leader gave that number to another file. If the directory is restored from that leader's folder, the false record counts as published.

## Cause

Nothing tells that `Publish` from a true one that a lab's old disk disputes, so the directory's word stands.

## Fix

None has been tried. Make a new backup after the upgrade.

## Tests

`they_do_so_too_if_the_earlier_release_wrote_those_tails`, in the lab's simulation, is expected to fail.
