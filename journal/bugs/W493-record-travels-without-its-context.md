# W493: A peer took a record without its context, and the deposit was searched without one

Seed 40,009,020 of the plan with replacements found it. It needs a restore, and concerns only a deposit that has no receipt yet. No release has it.

## Cause

A node's first message to a peer that it has not heard has its unpublished records, but none of its contexts. The directory had lost such a record, and the sender was then cut off.
The peer gave the record back, and published it. Until the sender was heard again, a filter missed the deposit.

## Fix

A node takes a new record from a peer only if, with that message, it has all the peer's contexts. It already waited for the peer's withdrawals before it took a replacement.

## Tests

`a_node_takes_no_record_from_a_peer_without_its_context`.
