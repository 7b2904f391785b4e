# F230: a file that is sent again beside its withdrawal gets a misleading 503

This bug is open. It is in 8bd944f too.

## How it showed

In [the promise check](../promise-check.md), seed 5811, a lab of two healthy nodes refused a file with 503, "a deposit needs two of the lab's nodes", and advised starting one.
The file had been deposited before, and the other node had begun to withdraw it 18 ms earlier. Nothing was lost, and the next try would have got the right answer, 409.

On an idle mesh, 55 of 300 such races ended so, and 33 of 300 at 8bd944f.

## Cause

A node does not keep a file that it has withdrawn (`may_keep`), and hangs up on a peer that offers one. That peer cannot tell this from a failure.
Its commit has then run out of nodes, and is refused with `NoPeer` before the news of the withdrawal arrives.

## Fix

None has been tried yet. The commit could compare ledgers with its peers before it gives up.

## Tests

`probes/repeat_beside_withdrawal_blames_peer.py` is expected to fail.
