# S34: While a peer's disk hangs, a change of policy says that the peer lacks it

An independent tester of the lab's fixes found it. It came from [the fix of K36](K36-node-forgets-a-block.md).

## How it shows

Every change exits with 3, although the peer obeys it.

## Cause

The peer's answer waits until its ledger has saved the new mark.

## Fix

Searches already had a hurried question, whose answer waits for no disk. That answer now says which policy the peer has saved. A change asks in this way every 400 ms while a peer has not confirmed it, and sends the decisions along.
No message has changed its form. A peer of 0.3.0 names no policy in that answer, and is confirmed by its ordinary one.

## Tests

`a_change_of_policy_is_confirmed_without_waiting_for_a_peers_ledger`, and the probe `hung_data_disk_keeps_a_block_unconfirmed`.

## What it cost

At most seven more questions to a slow peer for each change.
