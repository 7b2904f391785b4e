# A move is a handover

**The problem.** A lab's node moves to a new machine, and the old one keeps running behind a cut, with a gateway. The new machine confirmed deposits, withdrawals and blocks, and that gateway went on covering the lab as it was
([P70](bugs/P70-replaced-machine-is-covered-across-a-cut.md)). `join` warned only once ([P80](bugs/P80-repeated-join-forgets-its-warning.md)). The old key was revoked by a list that a restore could shorten ([P14](bugs/P14-earlier-key-of-a-node-stays-live.md)).
A node that was taken out of `peers` is an old machine too ([G24](bugs/G24-cut-off-node-vouches-for-an-old-context.md)). The probes of all four fail on 0.4.0. Only the chosen options were built, so the others have no numbers.

Nothing crosses a total cut. So the only cure is that the lab does not change while the old machine can answer.

## Ending every earlier key

| Option | Verdict |
|---|---|
| A new kind of revocation, with the lab, the node and a generation | A lab of 0.4.0 could not read it. It would drop every notice that has one, with the other records in it, and the list of revoked keys would need a second form on the wire and in two files |
| **The revocation of a name, with `NODE/LAB` as the name** | Chosen. No name has a slash, so 0.4.0 keeps the record, passes it on and gives it back. No format changes |
| Choose the generation when the invitation is used | A request that is repeated after a restore would get a generation above that of a later machine |
| **Choose it when the invitation is written** | Chosen. The guest's certificate bears it, so a retry gives the same key, and the directory refuses a second invitation of that generation |

A certificate has one generation for both kinds of revocation. So revoking a name must go above the highest of any lab's node of that name, or it would miss a forgotten key.

## Holding the changes

| Option | Verdict |
|---|---|
| The directory refuses the lab's changes | A withdrawal is in the ledger before the directory hears of it, and a lab that cannot write there stops being searched after a restore. It would hold labs of 0.4.0 too, which have no way to end the wait |
| Every node of the lab asks before it confirms | A further round trip for each deposit, and a new stage in every request of the lab's machine |
| The new node does not start | One gateway that is down would take the lab out of all answers |
| **The new node starts, but takes no change and links to no peer** | Chosen. To the other nodes it is simply down, so their usual rules keep the old machine fresh, also if they run 0.4.0. The wait can only end, so one look before a request is enough |

We first thought that refusing curators at the new node would do. But its peer would use it as the second copy, while the old machine still vouches alone. The lab's simulation shows both faults (`moved_node.rs`), and that the rule is enough for labs of one to three nodes.
The rule itself lies outside the lab's machine, so it takes the probes to test it, such as `moved_peer_lets_its_lab_confirm_across_a_cut`.

The handover is a file beside the new key, which `join` writes only if the registrar has waited in vain. So a move in a healthy mesh costs nothing, and a repeated `join` finds the file.
The node asks the directory each second which gateways lack a record. All that ever had a seat count, since a long cut costs a gateway its seat. The replica first records the revocation again if a restore has lost it.

## A node that is taken out of `peers`

The directory knows a lab's nodes only from check-ins, which it forgets when the replicas restart. So each node notes in `data_dir/peers.json` who has dialled it, and takes no change while its `peers` leave out one of those that they once had.
At first it refused only corrections, which was [not enough](bugs/W210-dropped-node-is-covered-across-a-cut.md).
A clean stop proves nothing, since the node may start again, read the directory, and then be cut off.

## What it costs, and what is left

- If a gateway is down, a move needs one attended step. So does a lab that shrinks to one node, or swaps one for another.
- Below level 17 the directory cannot say who has heard, so only the operator ends a handover.
- The `join` of 0.4.0 opens no handover.
- An operator who wrongly calls a machine stopped gets the old fault back.
- A copy of a key on a second machine is the same key, and nothing here tells the two apart.
