# H11: After a replacement's receipt, a peer went on vouching for the replaced deposit

An independent tester of the core found it. It came from the fix of [K9](K9-interrupted-replacement-stays-double.md), and no release has it.

## How it shows

The gateways and one node of a lab of two are cut off from the directory. The other node gives a receipt with `replaced: 1`, and crashes. Answers have hits of both readings for as long as that lasts.

## Cause

The receipt's confirmation began when the ledger had withdrawn the old digest, and before the directory had retired its number. A peer that had only the digest counted as told, but vouches by numbers.

## Fix

A confirmation counts only if each replaced number was retired when it began. Otherwise it is repeated. That also covers a mark that comes late, which a fixed step before the confirmation would miss.

## Tests

`two_nodes_know_that_the_replaced_number_is_retired_before_the_receipt` in the lab's simulation, and the probe `replaced_deposit_is_vouched_for_by_a_peer`.

## Cost

A replacement's receipt waits for one more exchange with a peer, and one more read of the directory.
