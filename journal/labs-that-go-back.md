# When a lab goes back together with the directory

## The problem

[K3](bugs/K3-forgetful-lab-is-covered.md): a lab confirmed a restored directory on the word of disks that it could not check, and gateways that knew better went along.

## Whom a lab waits for

| Option | Outcome |
|---|---|
| Any two of three, and 500 ms for the third, as in 0.3.0 | 5 of 3,000 schedules lose a receipt that a disk still has |
| A longer wait | The third node can be down for longer |
| Always all | A lab with one dead node would drop out at every restart of the directory |
| **All, or all but one if those have caught up** | Chosen. A node that has read a confirmed directory since it started knows all that it has saved, whatever its disk had |

A peer with another history counts as heard, since its withdrawals and contexts are taken in. Otherwise one stale record would stop the lab for good.

These are the seconds from the start of the nodes to the next receipt, in a lab of three without contexts, on one busy machine. The directory's own recovery takes nearly all of that.

| | 0.3.0 | With the new rule |
|---|---|---|
| The lab and the directory lose power | 2.5, 2.3, 2.5 | 2.3, 2.3, 2.5 |
| The directory is restored | 2.3, 2.3, 2.7 | 2.3, 2.3, 2.6 |
| The directory restarts, and one node is dead | 2.4, 2.3, 2.5 | 2.4, 2.4, 2.3 |

## Who keeps a loss

| Option | Outcome |
|---|---|
| Only the gateway that saw more | Another gateway would cover the lab, and the lab would give the number away |
| The replicas' memory | An acceptance must outlast their restarts, and reach a gateway that was down |
| The lab's ledger | It is the disk that has just gone back. And a gateway covers a lab unasked if its bins rule it out |
| A suspension | Gateways of 0.3.0 would obey it. But accepting a loss could then end an administrator's suspension |
| A new kind of sealed record | Right, but it needs a new level, so it would protect no mesh until that is raised |
| **A sealed record of an existing kind** | Chosen. It is a taken name with spaces, which no researcher can have. Replicas of 0.3.0 apply it alike, and nodes give it back after a restore |

A gateway can now keep any lab out of answers by reporting a loss. It could already lie in its own answers. A lab can add no loss, and can accept only its own.

Gateways could have given withdrawals back, and not only reported them. But they know them by number, and would then have the right to retire any deposit.

A gateway keeps one hash for each lab. So the directory recognises a lost file that is sent again only if it is the last one missing. Keeping every digest would cost each gateway 32 bytes a deposit.

A loss names the era in which it was found. Without that, accepting it once would also have accepted the same loss in a later restore.
That alone was too narrow, since a plain restart begins an era too ([K57](bugs/K57-accepted-loss-comes-back.md)). So a gateway also says which acceptance it has heard of only since its sighting.
