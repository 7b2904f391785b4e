# F230: a file that is sent again beside its withdrawal got a misleading 503

Found by the promise check.

It is in 8bd944f too.

## How it showed

In [the promise check](../promise-check.md), seed 5811, a lab of two healthy nodes refused a file with 503, "a deposit needs two of the lab's nodes", and advised starting one.
The file had been deposited before, and the other node had begun to withdraw it 18 ms earlier. Nothing was lost, and the next try would have got the right answer, 409.

On an idle mesh, 55 of 300 such races ended so, and 33 of 300 at 8bd944f.

## Cause

A node does not keep a file that it has withdrawn (`may_keep`), and hangs up on a peer that offers one. That peer cannot tell this from a failure.
Its commit has then run out of nodes, and is refused with `NoPeer` before the news of the withdrawal arrives.

## Fix

When no peer has kept the file, the commit compares ledgers with them before it gives up (`Stage::Unwanted` in `lab/machine/requests/commit.rs`).
A peer's answer brings its withdrawals, and the file is then refused with 409. The commit does not wait for a peer that is known to be down, nor for longer than 3 s.

## Tests

`crates/lab/tests/lab/refused_copy.rs` failed with `NoPeer` before the fix. It also shows that a peer which fails, is silent or has withdrawn nothing is still blamed.
`checks/probes/removals/repeat_beside_withdrawal_blames_peer.py` is the race on real processes, and now none of its 300 gets 503.

## Cost

A deposit that no peer keeps is refused one comparison later: mostly a round trip, and 3 s at most.

## Review

By reading: the new stage ends in a refusal on every path, within 3 s, and the settler counts it as it did before. So it can give no receipt that lacks a second disk. The probe passes.
