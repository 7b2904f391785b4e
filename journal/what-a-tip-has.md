# What a tip has

## The problem

Five bugs had one shape: a restore of `data_dir` and the directory undid a confirmed change, and the tip did not show it. Either the tip had not been written (JN5, SU1), or it had only what its own node had served, and only by number (SU2, SU4, SU5).

## A tip that cannot be written

0.5.0 went on after 2 s, and marked in the ledger that the tips may lack something. That mark goes back with the ledger, which is the one case that the tip is for. It also never ended (JN35).

A node now refuses. It refuses a deposit before it reads it, so that a client goes on to another node. A withdrawal is still carried out, and only its confirmation fails. Accepting a peer's tip would keep that one node available, but needs a new message, and the client can ask that peer anyway.

## Which contexts

| Option | Verdict |
|---|---|
| Every context | About 170 bytes for each deposit, in a file that is written whole at each. That is 850 KB after 5,000 |
| Those whose count of changes is over one | It misses a first context that comes late, and takes every replacement that is given one |
| Those that the node saw arrive after their deposit | A node that was down for both cannot tell |
| **Those whose version has an epoch** | Chosen. A context that travels with its record has none, and any later write has one. It needs no new state, and holds for what a node of 0.5.0 wrote |

The epoch follows the count of a lab's starts, which is 0 after a restore that forgets the lab. So it is now at least 1.

The first try noted a version as soon as two nodes had it. In the simulation both then lost their disks before the directory had it, and the lab needed its curator for a correction that nobody was told of. So a node now notes only what the directory has. To learn that, a peer writes the context there itself.

## Which withdrawals

A withdrawal by number cannot be repeated unasked, since the number may mean another file by then. One by digest can, so a node gives those back at its start, and reports no loss. Files that a node has erased by itself, as replaced or called off, are left out. In another history they may have receipts.

The new field needs no level. 0.5.0 passes over it, and a node that goes back only forgets it.
