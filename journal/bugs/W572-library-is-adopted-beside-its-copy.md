# W572: After a loss, a library can get a new number beside a copy of its scans

It is open, and is what [W571](W571-restore-doubles-a-library.md) left.

## How it shows

A restore gives a library's number to another file with the same scans, in a lab that has had a loss. The first file then turns up, and the node gives it a new number by itself. Both are searched, so hits and sightings count those scans twice until the curator withdraws one.

## Cause

A plain upload may double a scan, and its receipt must hold. `deposit` and `lab watch` ask first. The file does not say which of them sent it, so the node takes it for a plain upload.

## What would mend it

The file could record that, which changes the log's format. Or the node could hold every such library back, by deleting `may_double` in `rivals.rs`. We did not, since a plain upload with a receipt would then go unsearched until its curator acts, which was [F446](F446-mark-gives-up-a-receipt.md).

## Tests

The probes of F446 and W340 require today's behaviour for a plain upload. None sends the file by the command.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Delete `may_double`, and keep the lab `damaged` until the curator decides. Then no receipt is given up in silence.

## As the tester of suspected losses staged it

- **Promises.** BRIEF-3 and ASIDE-4.
- **It takes** a restore, an accepted loss, a new export of the lost library, and a later backup of the lab.
- **What happens.** Both files were sent by the command, and nobody said `--beside`. A `complete` answer has one scan in deposits 2 and 3, and `/healthz` gives 200.
- **Cause.** `may_double` in `crates/lab/src/machine/rivals.rs`.
- **Fix.** Hold it back, and keep the lab `damaged` until its curator decides. The probe accepts that.
- **Probe.** `displaced_library_is_searched_beside_its_copy.py`

[`displaced_library_is_searched_beside_its_copy`](../../checks/probes/storage/displaced_library_is_searched_beside_its_copy.py) is expected to fail.
