# F521: a node whose disk hung heard of one revocation and of none after it

Found by a tester of the core.

## How it showed

One regional aggregator's syncs hung. A leaf's certificate was revoked, and later a gateway's. The gateway went on getting every lab's hits through that regional (`checks/probes/access/hung_disk_keeps_a_revoked_gateway_in.py`).

## Cause

After each check-in with the directory, a node waited without a limit until it had saved the revocations. Gateways, aggregators and labs share that loop.

## Fix

It waits for a second, and then the write goes on by itself. Only one write runs at a time, and it also saves what was heard meanwhile.

## Tests

`a_node_whose_disk_hangs_goes_on_hearing_of_revocations`, in `directory/src/tests/revoked_keys.rs`.

## Cost

None.
