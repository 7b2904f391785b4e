# TT2: At level 18 a revival does not wait after a restore, and gets another receipt's number

Found in 3c88e3ac by the tester of the fixes of tips and handovers. It is what the fix of JN10 leaves.

## How it shows, and why

- **Promise.** SAVE-4: a number in a receipt never changes its content. The changelog: "After a restore of the directory, new numbers wait 5 s".
- **It takes** one restore of the directory and a lab's whole machine, and an upload with `revive=N` as the lab starts. Both gateways run throughout.
- **What happens.** The revival gets a receipt for number 2, which another file has, with no loss accepted. A new file in its place waits, and is refused.
- **0.5.0** has no wait at all (JN10).
- **Cause.** `await_witnesses` (`crates/directory/src/replica/early_numbers.rs`) matches `Commit` and `RecordSince`, but not `CommitProvided`, which level 18 adds. `refuse_lost_number`, on the next line of its caller, has all three.
  By reading, an upload that is tried again after it has lost a race takes that form too.
- **Probe.** `early_revival_takes_a_receipts_number.py`

## Fix

Both guards ask `LabChange::deposit_to_number`, whose `match` names every variant.

## Cost

After a restore a revival waits up to 5 s, like any other upload.

## Tests

`after_a_restore_a_new_number_waits_for_what_the_gateways_have_seen`, and the probe [`early_revival_takes_a_receipts_number`](../../checks/probes/storage/early_revival_takes_a_receipts_number.py).
