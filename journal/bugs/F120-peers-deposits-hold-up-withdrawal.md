# F120: a peer's deposits hold up a withdrawal at a far node

Found by the promise check.

## How it showed

In [the promise check](../promise-check.md), nodes looked for the files of deposits that a peer was still taking, as if the directory had lost them.
`checks/probes/removals/peers_deposits_hold_up_withdrawal.py` shows what that can lead to. One node of a lab is 200 ms from the directory, and the other takes about 17 deposits a second.
A withdrawal at the first gets 503 after 8 s, which blames the directory. At rest it takes 1.6 s. 8bd944f has the bug too.

## Cause

The node compared the directory's published count with the ledger's as it was when the reply came. A peer had told it of later deposits meanwhile, so the directory seemed to lack them.
The node gave them to it and read again, and the same happened. No pass ended while the deposits went on, and a withdrawal waits for one. A peer's withdrawals were compared in the same way.

## Fix

A pass owes the directory only what the ledger had when its read began. `DirectoryRead` now notes the published count and the withdrawals, as it did the records and the retirements.
A withdrawal that comes meanwhile asks for another pass. A curator's number is checked against the count that the directory gave, and not against the peer's.

## Tests

Both tests in `crates/lab/tests/lab/busy_peer.rs` fail without the fix. In the probe, the withdrawal now takes 1.9 s. In a lab of three nodes, two of them far from the directory,
275 withdrawals amid deposits and other withdrawals all succeeded, the slowest in 3.4 s.

## Cost

Each read copies the ledger's set of withdrawn digests. No format changed.

A pass that does have a withdrawal to record still sends the records that came during its read, with every bin for one whose file the node lacks. That can only make the lab be asked more often, and was not seen to.

## Review

By reading: news that comes during a read is now treated as if it had come just after it. A peer's withdrawal or retirement, and records of another era, each ask for another pass,
and a directory that is not confirmed is still given all that the ledger has. No pass was found that ends with a gap that nothing fills. The probe held once more. No restore was staged.
