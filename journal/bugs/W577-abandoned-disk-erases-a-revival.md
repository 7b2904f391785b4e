# W577: A node on an abandoned disk had a published revival erased

Seed 90,030,221 of `abandoned_histories_come_back` found it, and fails at 14b2d6fc too. The deposit had a receipt, and the lab reported nothing.

## Cause

One history withdrew a run twice, and so ended two of its links. It was given up. The next history withdrew the run once, and revived it by the second link. Then the directory went back, and one node started on a disk of the first history.

A peer gave that node the revival's record, and said that it was published. But the disk had a retirement which the peer lacked, so the node could not take the peer's list. Without that list it could not count the later deposits as published. It called the revival off for its ended link, and every node erased the file.

## Fix

A node calls off no record that a peer with the same history has called published.

## Tests

`an_abandoned_disk_erases_no_revival_that_a_peer_has_published`, which we saw fail without the fix. Eight variants of it pass too, and are not kept. In them all nodes restart, the tip goes back with the disk, or the backup has the revival's record.

A node ignores what a peer's question says is published if `may_hide_a_reading` holds, and takes its records all the same. We have not proved that this cannot lead to the same erasure.
