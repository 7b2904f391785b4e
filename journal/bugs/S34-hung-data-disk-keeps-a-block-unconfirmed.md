# S34: While a peer's disk hangs, a change of policy says that the peer lacks it

An independent tester of the lab's fixes found it. It came from [the fix of K36](K36-node-forgets-a-block.md). It is open.

## How it shows

Every change exits with 3, although the peer obeys it.

## Cause

The peer's answer waits until its ledger has saved the new mark.

## Tests

The probe `hung_data_disk_keeps_a_block_unconfirmed` is expected to fail, and its control to pass.
