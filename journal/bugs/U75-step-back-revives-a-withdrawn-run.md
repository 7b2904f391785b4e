# U75: After a step back to 0.3.0, the same command revived a withdrawn run

An independent tester of the first fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. That fix caused it, and it was never in a release.

## How it showed

At level 15, an upgraded node took two runs of one table, and one was withdrawn. The node went back to 0.3.0. The table gained a third run's rows, which changed no entry of the others.
The same command exited with 0, published the withdrawn run again, and doubled the live one.

## Cause

The fix put the digest of the run's own file into the second half of `Provenance::converted`. 0.3.0 compares all 16 bytes, and so no longer knew the converted bytes.
The node kept to the old form only if it had heard a peer of 0.3.0. It did not ask whether it could still go back itself, or whether a silent peer might be old.

## Fix

A record gets the origin only as [the rules for a format](../../docs/design/levels.md#the-rules) allow: level 16 is in force at the node, and every peer's link has that version. Any other record is as 0.3.0 writes it.

## Cost

U41 stays open for the deposits that are made without the origin.

## Tests

No node can go back to 0.3.0 any more, so the guard is gone. The probe `step_back_revives_a_withdrawn_run` now steps back to 0.4.0.
