# F145: two nodes of a lab could hold different peptides under one number

## How it showed

It was found by reading, during the fix of [F69](F69-restore-changes-old-peptides.md). A deposit that got no receipt leaves its log file on one node. After an upgrade, the curator sends
the file to another node, which reads it by the corrected rules and records it. The first node then took its old file for that deposit.

## Cause

A node matched its files to the records by their digests alone, and a digest is that of the bytes that were sent.

## Fix

Before a file enters the index, its rules are compared with those of its record. If they differ it counts as damaged, and the node fetches the recorded reading from a peer.
A deposit whose record turns out to have other rules gets 503. Sent again, it is read by the record's rules.

## Tests

`a_copy_that_other_rules_have_read_is_replaced_by_the_recorded_one` in `custody/old_deposits.rs`.

## Cost

One more read of a file's header when it is indexed. A peer that holds the other reading still counts as the second copy, so until it has fetched the recorded one, only one node has that.
