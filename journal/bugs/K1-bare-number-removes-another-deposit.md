# K1: After a restore, a bare number withdrew another deposit for good

It was found by an independent tester of the known issues. It is what [F810](F810-bare-number-after-a-restore.md) left.

## How it shows

The lab and the directory go back to a backup, and file B gets the number that A had. `DELETE /v1/deposits/1`, meant for A, gets 200 and erases B, which gets 409 from then on.
That happens if all gateways' disks went back too, if no gateway runs or all are paused, if all crashed within 2 s of A's receipt, or if none can save its file. With well gateways it happens for 0.5 s after B's receipt.

## Cause

Only gateways remember the old numbers (`directory/seen_histories.rs`), and the lab does not wait for their word.

## Fix

**When an era ends, each lab's later numbers are in doubt until a node that kept running vouches for them** (`directory/state/number_doubts.rs`). It needs level 16.

- A gateway vouches for a lab once the directory has all that it has seen of it. A lab's node vouches once it is confirmed in the new era.
- Either names the first era that its process has seen, so it cannot clear an older doubt.
- A number in doubt gets 428 without its digest, at a withdrawal or a correction. `admin retire`, `lab context` and `withdraw --yes` refuse it. `withdraw` at a terminal shows the name, and takes a yes.

[The design's page](../digests-for-removals.md) has the options and what is left.

## Tests

`a_number_given_after_all_were_down_needs_its_digest_and_an_earlier_one_does_not` in `custody/renumbering.rs`, and the six scenes of `removals/bare_number_removes_another_deposit.py`.
`a_lab_that_gave_a_restored_directory_its_numbers_back_needs_no_digest` shows that a gateway's word is enough.

## Cost

After a power cut of the lab, the directory and all gateways, scripts need the digest for every later deposit of that lab, for good. A mesh on one machine meets that at its first restart.
A node asks the directory once more at its first bare number or confirmed list, and each time while a doubt lasts.
