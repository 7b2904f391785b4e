# F145: two nodes of a lab could hold different peptides under one number

Found by a developer, while fixing another bug.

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

One more read of a file's header when it is indexed. The messages between a lab's nodes have version 9.

## Review

Three ways were left for the two readings to meet.

- A peer that held the other reading counted as the second copy, so at the receipt only one disk had the deposit. Now a peer says which rules read its copy. If they differ, the file is offered again
  once it has a record, which makes the peer replace its copy, and the receipt waits for that (`a_peer_that_holds_the_other_reading_is_no_second_copy`).
- If a peer's copy and an upload arrived together, the log kept the first, and the index could get the second. The second is now refused (`a_second_reading_is_not_indexed_in_place_of_the_one_in_the_log`).
- Each node could record its own reading, which is [F195](F195-number-given-to-a-second-reading.md).


A second review read the repeated offer and the steps of a deposit around it, and found no receipt without two copies of the recorded reading. It ran only the probe of F195.
