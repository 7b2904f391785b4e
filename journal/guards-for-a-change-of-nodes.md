# Guards for a change of nodes

## The problem

A node of two vouches alone, and a node of three with one peer. That is sound only while all agree on who the nodes are. Testers found five more ways to disagree (TC3, TC6, TO1, TO2 and TO4), beside OP1 and OP2.

One rule would end them all: the directory lists the keys that may speak for a lab, and a change is confirmed only if those that lack it are too few to vouch. That needs level 18, and these guards must protect level 17 anyway. So they were mended first.

## The choices

| Hole | Chosen | Not chosen |
|---|---|---|
| A dropped node finds a second copy (TC3) | It is answered, but nothing counts as saved for it | Closing its links. A further node could then not refill before the others are restarted |
| A silent address hides a dropped node (TC6) | Each caller's address is saved | Holding changes for every silent address. A lab of three must work with one node down |
| A peer vouches with a replaced machine (TO1) | The new node waits for its peers' check-ins | Waiting for a link with each peer. A node of 0.5.0 concludes nothing from a later key, and no node does from a key of another name |
| A further node passes a handover (TO4) | It has one whenever the lab has a revoked key | Asking the moved node, which has no links meanwhile |

A lab's node may now ask the directory for its cursor, to compare its peers' check-ins with. Replicas of 0.5.0 refuse that, so beside them such a handover waits for the operator.

## What the first guards got wrong

A tester of these fixes found four faults in them. The wait for peers counted check-ins, so a further node stood in for a silent one (TT3), and an address whose node had no key yet was awaited for ever (TT7). It now waits for named keys.
A peer's name was taken only from its answer, which a node that holds changes never gives, so three nodes with new addresses waited for each other (TT5). And a caller that 0.5.0 had saved passed for one that had never answered (TT4).

## What is left

OP1 needs a node to know how many peers each of the others lists. In OP2 and FE1 the node that confirms has never met the one that vouches. JN15 is a clone. In TT6 two dropped nodes are each other's second copy.
