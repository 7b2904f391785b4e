# F195: the directory gave one number to two readings of a file

Found by the reviewer of an earlier fix.

## How it showed

It was found in the review of [F145](F145-two-readings-of-one-file.md). Two nodes of a lab each held the same file without a record, one as it was read before an upgrade, and one as after.
Both recorded it, and each kept its own peptides under that number for good. An answer then depended on which node gave it. `checks/probes/upgrades/two_readings_share_a_number.py` stages that race, and showed it in 3 of 7 runs.

## Cause

The directory answers a known digest with its number. The second node took that for a record of its own reading, and wrote it into its ledger. The running hash covers only digests, so nothing ever compared the two.

A node that put records back into a restored directory also took the rules from its file, and not from its ledger.

## Fix

The directory refuses a known digest with other rules, in a restoration too. The node then reads the record, and replaces its copy. Its curator gets 503, and the next try succeeds.
A restoration takes nothing from a file that other rules have read.

## Tests

`a_number_is_not_given_to_a_second_reading_of_its_file` in `directory/src/state/tests.rs` and the second test in `lab/tests/lab/two_readings.rs` fail without the fix.
`two_nodes_that_hold_two_readings_of_a_file_both_have_the_recorded_one_at_its_receipt` in `custody/old_deposits.rs` shows that the refusal leaves no lab stuck. It seldom meets the race.

## Cost

The directory's protocol has one more error.

## Review

The fix was read, and its probe was run once and held. Nothing was found. A restoration that meets the refusal was not staged.
