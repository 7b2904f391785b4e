# F120: a peer's deposits hold up a withdrawal at a far node

This bug is open. It is also in 8bd944f.

## How it showed

In [the promise check](../promise-check.md), nodes looked for the files of deposits that a peer was still taking, as if the directory had lost them.
`probes/peers_deposits_hold_up_withdrawal.py` shows what that can lead to. One node of a lab is 200 ms from the directory, and the other takes about 17 deposits a second.
A withdrawal at the first gets 503 after 8 s, which blames the directory. At rest it takes 1.6 s.

## Cause

This was found by reading, and no fix has confirmed it yet. `on_read` in `lab/machine/directory_reconciler.rs` compares the directory's published count with the ledger's as it is when the reply comes.
A peer has told the node of later deposits meanwhile, so the directory seems to lack them. The node gives them to it and reads again, and the same happens.
No pass ends while the deposits go on, and a withdrawal waits for one.

## Fix

None yet. A pass owes the directory only what the ledger had when the read began, so `DirectoryRead` should note the published count, as it does the count of records.
A fix should also look at `directory_gaps::build`, which gives every bin for such a record if the node still lacks its file. We could not show that this has an effect.

## Tests

This is expected to fail: `probes/peers_deposits_hold_up_withdrawal.py`.
