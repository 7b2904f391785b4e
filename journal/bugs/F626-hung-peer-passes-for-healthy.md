# F626: a node whose disk hangs on a peer's withdrawal passes for healthy, while its lab refuses deposits

Found by a tester of the fix of [F522](F522-hung-disk-holds-deposits-in-silence.md), of which it is the rest.

## How it shows

In a lab of two, one node's syncs hang, and a deposit is withdrawn at the other. Each later deposit there waits 30 s and gets a 503. Both nodes give 200 at `/healthz`, and `status` exits with 0. That is against OPS-1.
Without the withdrawal, the hung node says that its disk hangs. Nothing is lost, and the lab recovers with the disk.

## Cause

By reading: the answer to a comparison waits for the ledger's write, and that wait is not watched (`Message::Compare` in `lab/src/peer_service.rs`). So no trial write begins, and the node goes on saying that it is working.
Deposits are refused before their file is offered, which would have begun a trial.

## Fix

The comparison waits in `while_disk_works`, as an offer does. So a trial write begins after 5 s, and 30 s later the node says that its disk hangs, and falls silent to its peer.

## Tests

`checks/probes/removals/hung_peer_passes_for_healthy_after_a_withdrawal.py` fails with release 0.2.0.
