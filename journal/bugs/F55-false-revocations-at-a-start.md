# F55: one replica's word shut good keys out for good

Found by the reviewer of an earlier fix.

## How it showed

This came with the fixes of [A1](A1-revoked-keys-at-a-restart.md) and [A4](A4-starting-node-serves-revoked-peer.md), and was never in a release. Tests showed it in two ways.

A revoked replica that kept its address told a starting node that the other replicas and a gateway were revoked. The node believed it, saved it,
and never talked to an honest replica again. The node could also check in with the revoked replica before it had heard the others.

A replica that restarted took every revocation in its log for a fact, even one that was never committed or was refused. It then turned away a
lab that the roster listed as a member, and so did every node that asked it.

## Cause

An endpoint had one list of revoked peers, which only grew, and every replica's answer went straight into it.

## Fix

An endpoint now also has *suspicions*. They turn peers away too, but can be dropped (`directory/hearing.rs`).

- Single answers, a node's saved copy of them, and a replica's own log raise only suspicions.
- A majority of replicas that are up to date, and do not accuse each other, settles the matter. What they say holds for good, and all
  suspicions end. Until then the node asks again after a second, and it asks suspects too.
- An answer is left out if its sender is called revoked by a replica that has fewer accusers. Where it is one's word against another's,
  the node uses neither until a third has answered.
- A replica passes on no suspicion that it has from another.
- A node's calls to the directory wait for the first round, as its other connections do.

## Tests

All three in `directory/src/tests/false_revocations.rs`.

## Cost

A node's first read of the directory waits for the first round: four round trips, or 2.5 s if no majority is up to date and a replica is silent.
A node that reaches only a minority of the replicas goes on asking. No format changed.

A node that reaches no honest replica cannot know that the one it reaches is revoked, and believes its check-ins, as it always has.

## Review

Two more lies worked, and both are closed. Their tests are in the same file.

- A replica whose log, and not yet its snapshot, had a peer's revocation still heard that peer at a start. The liar accused the other two, which then turned each other away,
  so no majority could ever clear them and the directory stayed down. A replica now takes no suspicion from one that its own disk calls revoked.
- A liar that answered at two of three addresses was a majority. Answers now count by name.

A revoked replica still knows the key that seals revocations. We read this through, did not attack it, and left it. Its certificate cannot hand in anything, so a forgery needs a
second key that is not revoked. The promise is that gateways and aggregators cannot make a revocation up, and the mesh gives them no way to. A replica is
[trusted](../../docs/reference/privacy.md), and whoever held one could forge any record before it was revoked. A new seal key would also keep a backup from taking back any later revocation.

The two closed lies were read again, and no way round them was found. No new scene was staged. But a lost file could keep a hearing from ending: see [F151](F151-lost-file-kept-suspicions-alive.md).
