# WR2: A withdrawal at a peer that had not heard of an earlier one was confirmed, and a revival was published afterwards

Found by the lab's simulation, in a study of restores at 98e6fd32.

## How it showed

It took no fault. A node withdrew a run, a revival began there, and the run was withdrawn again at a peer that had not heard of the first withdrawal. That was confirmed, and the revival was published afterwards. Seed 500018650 of `forks` met it.

## Cause

Both withdrawals closed the same link and left the same marks, so the second called nothing off. The revival had taken the next link, on the word of one node's ledger.

## Fix

A revival builds only on a withdrawal that has ended, and so is on two nodes and in the directory. Every later withdrawal then hears of it, and closes the next link.
A revival that arrives earlier gets 409. The lab's tag of removals changes when a withdrawal ends, so a command that looked earlier and arrives later is refused too.

We first meant to let every withdrawal hear a peer before it closes a link. That costs each withdrawal three round trips, and is no cure in a lab of three, where the peer that is heard need not be the one that knows.

## Tests

`a_peer_that_has_not_heard_of_a_withdrawal_ends_the_revivals_that_have` sweeps two delays in 300 labs, and also shows that a later revival works.

## Cost

After a withdrawal that got 503, the curator must repeat it before the run can be revived. The refusal gives the command.
