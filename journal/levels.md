# Levels: upgrading a mesh one node at a time

## The problem

Links [agreed on a version](wire-versions.md), but nothing used it. Searches and a lab's peers had version bytes that had to be equal. A new binary converted its files at its first start, and could log a command that the other replicas could not read.
Nobody could see who ran what. So every upgrade stopped 2,000 labs in the same minute, with no way back.

Level 15 is the first, so nothing in this release differs by level. The question was therefore: **what must the old release do?** Whatever only the newer one needs can come with it. The old one must
report its range, understand that the level has risen, stop if it is too old, refuse a folder that a newer one has used, and pass `outdated` on. We built the gates too, so that the check could try them.

## One number

| Option | Verdict |
|---|---|
| Each frame begins with the link's version | It says nothing that the greeting has not said, and nine places that encode would need the number. Not built |
| **No version in a frame. A sender asks its link** | Chosen. A lab's peers lost their byte. Searches keep theirs, since it tells messages from pieces and notices |

## Where the level lives

| Option | Verdict |
|---|---|
| A field of the directory's state | Our first plan. A restore would lower it while labs held things of the higher level to give back. It needed a field in the snapshot, one in the news, a way to wake nodes, and a way to give it back that a lab cannot forge |
| In the greeting | Every link would spread it, but any member could then stop every gateway |
| **A revocation** | Chosen. Revocations already have all four: they are sealed, wake the nodes, are kept by them, and are given back after a restore. It took one variant |

So a level never falls, even by a restore. The price: replicas that are restored together with their old binaries stop as soon as a node gives the level back. The alternative was to go on, and drop removals of a newer kind.

A replica that is too old cannot rely on its log to learn that. One append may hold both the rise and a command that it cannot decode, and a snapshot may have the newer format. So `PeerStatus` has the level too.
An old gateway is refused every read of the directory, and aggregators refuse links below the level, so that nothing is served in the second before it hears.

Each file has a version of its own, but several are taken for damaged, and replaced, if that is unknown. The budgets are one. So one file, `level`, is written before a level is in force and read before anything else.

## Who may hold the level back

Only the administrator's folder knows every gateway and aggregator, since replicas forget silent ones. So the command checks those, and the leader checks the replicas again, where a mistake would stop the directory.
A node that is down blocks the rise. There is no flag to pass over it: revoking its certificate is the existing way to say that it is gone.
The command first waits 3 s and counts only check-ins from that time, because a node's last word may be from before it was taken back. A node that goes back in the instant after that stops by itself.

Labs never block it, and never stop. A floor for labs inside the level was considered, and dropped: a lab is cut off when its leaves drop its version, and not when the level rises.
Nothing but the contributors' rule holds a release to the year of lag.

## `outdated`

Our first idea was to strip such requests where frames are encoded, and feed a refusal back as if the lab had sent it. That would count as a sign of life, so searches with a new option would have kept a paused old lab from being called stalled.
The leaf now changes its plan before it asks. It prefers a newer node of the same lab, and regionals and gateways try the lab's other nodes as they do for `damaged`. An outdated lab's ceilings are not used.

## The second build

| Option | Verdict |
|---|---|
| The last tag | 0.2.0 has no version in common with this release. It can be the old end from the next release on |
| A cargo feature | About 30 `cfg`s for a made-up option would stand in the product's code |
| A patch | It breaks when a line within three of any of its places changes, and nine people were editing those files |
| **Edits that find their places by names, and wrap the old code** | Chosen. The linter checks in under a second that each still has exactly one place, and CI compiles and runs the result |

The copy has the version `+next`. With the same version, Cargo would give its crates the same hashes as the real ones, and overwrite them.

Building it takes nine minutes of CPU, since it compiles only our own crates, and those lightly. CI does that while it compiles the tests.
It was compiled against four states of the main branch in half an hour, while others rewrote frames, waves and check-ins, and no edit had to change.

## The runs

`python3 -m checks.promises --upgrade` restarts a node about 45 times in 85 s, under about 100 batches a second, the side load and 60 operations of curators. With its start and its verdict it takes about 170 s.
The old end was always a debug build. No run broke a promise, and each compared at least 330,000 spectra with the oracle.

| Seed | Setting | Good batches | The others |
|---|---|---|---|
| 1 | The mesh on 3 cores of its own | 7,593 of 7,633 (99.5%) | 13 met a starting gateway ([F1150](bugs/F1150-starting-gateway-refuses.md)). 23 got 429 while no node restarted. 4 lacked one lab at their deadline, as the check began to copy and hash folders; we did not find out why |
| 2 | With that fix, on 4 cores | 6,345 of 6,345 | |
| 4 | Five replicas, on shared cores at a load of 110 to 300 | 7,550 of 7,597 (99.4%) | All 47 were complete, and fell in one second without a restart. They kept their deadlines, but the starved client had sent them late |
| 5 | `--wan global`, 245 s and 80 faults, on shared cores | 22,017 of 22,022 (99.98%) | 5 had every lab but were marked `stale_members`, within half a second of a replica's stop. That is not mended |

About 1% of the batches also lack a lab of one node that is restarting. That lab is not healthy, so they count as good. Another 1% to 2% find a gateway's port closed, and go to the other.

We expected aggregators to need a polite stop, since they exit at once. They cost no batch: a closed link makes the parent ask the twin at once, outside the budget for hedges. It was starting, and not stopping, that cost batches.

The check can fail. With the gates for options taken out of the gateway and the leaf, it reported 554 wrong answers, and 236 options that were taken too early.

## Sample bytes

A list of messages written by hand would have had some 200 variants, would break at every new field, and would miss what its author forgot. The test instead explores each type through its own decoder:
it starts from zeros, changes one byte at a time, and keeps each value that shows a new variant or field. That gives about 1,800 samples in 1.5 s. Each is stored with its meaning as JSON, so two swapped fields are noticed.
A second test explores again, and fails on anything that no sample shows. Both failed, as they should, when the check-in gained a field after the samples were written.

Two mistakes on the way. The first explorer also tried whole words, such as a bitmap, at every place. As lengths those made huge values, and it took 37 GB in ten minutes. Words now stand only where a zero is refused.
The second took a list of zeros for an empty one, and so never looked inside lists: it found 1 sample of a signed notice, and not 7.

The samples hold how messages are written. They do not hold when one is sent, or what its receiver does.

## The folders of old releases

The repository had the directory's files in formats 1, 2 and 5, and [a probe](upgrading.md) that needs two old binaries and that CI leaves out. Now each of b58e5a5, 76c8faa, 8bd944f and 08a89b51 has written a mesh of five labs of two nodes,
with every kind of removal that it had. Each is about 30 KB, with its made-up keys. Today's code opens all four twice, and gives the same hits, coverage, lists, names, files, policies and refusals.
`up` renews their certificates, and their authorities last until 2047.

Recording b58e5a5 failed twice, because its labs are `behind` after a retirement until each node has been searched once. The recorder now searches for 35 s before it looks.
These folders have no sealed volumes and no node that missed a change. The older probe has both.
