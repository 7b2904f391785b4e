# The lab as a state machine

## The problem

At 76c8faa a lab's node was one struct, `DepositStore`, with 23 public fields, `impl` blocks in seven files, and a dozen tasks that woke each
other. Twelve files imported each other in a circle, and `repair/` had no test of its own. Every fault that lost or revived data after a restore
lay there. Each needed three or four things to go wrong in one order, and `chaos` tries about 70 faults a minute, so all were found by reading or by
a staged scene.

## The shape

| Option | Trouble |
|---|---|
| Keep the tasks, and run them on a simulated runtime | Every lock and `await` is a place where the state may have changed. The faults came from that, and would only be found, not avoided |
| One `handle` with a branch for each event, which begins the next step | Each branch must know all that its event may unblock. That is the old web of wake-ups in one file |
| **Events only change what is known. Then every part looks at what is left to do** | Each event steps every part, so a step must cost nothing when there is nothing to do |

Only the last was built. `Inventory` keeps the gaps between the ledger, the log and the index as sets, and each part closes one kind. A start is no
special case, for it only has more gaps. A request waits by holding a *ticket* for the next write, read or comparison, and looks at it after every
event. The machine has about 3,600 lines and its driver 380. The crate grew from 5,700 lines to 7,900, part of which is the round's other work.

Budgets are not in the machine. They are charged on the path of every search, and `search::Budgets` was already pure.

## What the design changed

Writing each wait down as a state showed races in the old code, before any schedule had run.

- **A receipt could name a record that the directory had lost.** A node's reply from the directory is late, the directory is restored, and the
  other nodes confirm it. Then the node tells one of them, and gives the receipt. We first meant to have nodes refuse each other's words from an
  earlier era. Reading the directory once more, after the second node has saved the record, needs no such agreement. It costs a lab of several nodes one
  round trip for each deposit and removal, and a lab of one node nothing.
- **A deposit's line in the ledger is now synced** before the receipt. Otherwise a power cut at both nodes of a lab and a restore could renumber it.
- **The ledger has no gaps.** It used to take records in any order, and a restore filled a gap with a made-up, retired deposit. Now a reply that
  overtakes an earlier one waits for it. Two ledgers are compared by their running hashes, and a peer with another history can make a node drop nothing.
- **A removal enters the ledger first,** and reaches the directory as anything else does that the directory lacks. So withdrawing and repairing
  a restore are one piece of code, which every withdrawal exercises. It takes four round trips to the directory where it took two.
- **Nothing of a hint enters the ledger.** Its numbers did, and could earn a receipt.

## The simulation

`crates/lab/tests/simulation/` runs one or two labs of one to three nodes, the directory's `State`, a leaf and two gateways' `View` and
`Coordinator`. Disks, the index and the network are models, and so is the loop in which a gateway follows the directory. Raft is left out, for the
directory has its own fault tests. So are revoked tokens and groups, which no lab decides.

A schedule lasts 10 to 50 s, and has only some of 18 kinds of fault, in bursts just after a deposit or a withdrawal. Every answer is compared with an
oracle. Afterwards every lab must agree with the directory, erase what was withdrawn, take a deposit and be covered.

The hard part was to say what may be lost. Our first checker stopped looking at a lab's answers once the lab and the directory had both gone back.
An independent audit then found a wrong answer in just that state, with real processes. The checker now drops only those promises of which too few
records are left, and holds the lab to all the others, and to every later one. With that it found the same fault, at first in 3 schedules of 100,000.

## What it found

| Fault | Cure |
|---|---|
| A node passed a hinted retirement on to a gateway, as its own word. So a forged hint took a deposit out of answers | The node vouches only for what its ledger has |
| A node with an empty disk heard from its peer that the lab had left, and went on to confirm the lab. Gateways then covered it | It gives the directory the departure instead |
| A record committed after its sender had crashed or given up, and had read the directory. A lab that nobody searched never heard of it | A node reads once more 15 s after it starts, and after such an error |
| A node took a record of the new era from its peer, and put a late number of the old era after it. That list had never been the directory's. One schedule in 200,000 | Records of another era end the node's own |
| A late number of the old era came while the node was reading the new one, and passed for checked. One schedule in 600,000 | A read vouches for no record of another era that came during it |
| A forged hint happened to match what a gateway remembered from before a restore, so its batch was answered. One schedule in 750,000 | A hint serves only batches of its own era |
| A leaf ruled a lab out by the bins of deposits that a restore had taken away, and whose numbers had been given again | Below |

A count of deposits means the same to two nodes only within one era of the directory. A checksum of the history in every pin would have cost about five
bytes for each lab of each batch. Instead a batch names its era once, and so do an outline and a hint. A leaf uses an outline only in its era, a lab sends
its whole outline again in each, and a node in another era than the batch must vouch for its pin.

Three times the checker was wrong. It expected a lab that had left, and then lost all its disks, to erase a deposit of which only the directory knew. Its
operator stopped sending lost files again too early. And it expected one good disk of two to prevail over a backup that gives the same number to another file,
from before an earlier restore. No node can tell those apart, and the documents promise nothing unless two nodes remember.

At f3a1bf1, seeds 0 to 999,999 all pass, in under six minutes on 12 threads. They hold 10.4 million receipts, 2.2 million withdrawals and 1.7 million plain restores
of the directory, and a lab was covered and checked 37 million times. Those seeds had led to the fixes, so we also ran 300,000 new ones, which pass too. Three of the faults
showed in only one schedule each, so a longer run may well find more. The tests keep 3,000 seeds, which take about five seconds.

## Numbers that no receipt names

An independent audit saw a restore swap two numbers that answers had shown. The simulation could not see that, for it accepted any file for a number without a receipt.
It now judges every answer again at the end, by the numbers that the deposits have then, unless the lab has lost a disk. The old code failed that at seed 1,379.

We had blamed hints, but a hint is only one way. A node of three can serve a number that is in its ledger alone, and a gateway can cover a lab by its bins, at a count of which
no node has heard. In each case a gateway counts a number before the lab could give it back.

| Option | Trouble |
|---|---|
| Record unsettled files in the order of the index (06dbf78) | Helps only a lone node, and only if it served them |
| After a restart of the directory, wait for all nodes if two or more files are unsettled | That is the usual state after an outage, so one dead node of three would stop the lab. It does not help where bins covered the lab |
| The lab proposes the number, and saves it first | Two nodes may propose the same one, so they would need a consensus of their own |
| **The directory shows a number to gateways only when the lab publishes it** | One more write to the directory for each deposit and node |

Only the last was built. A snapshot needed no new field, since a lab's last step already had the count that gateways get. Hints lost their deposits, for a published number
is in a ledger. A node vouches for the count that it knows to be published, and a second node hears of that before the receipt. The simulation found two faults in our first draft.

| Fault | Cure |
|---|---|
| A node of an earlier era answered for a number that it had not published, and that the new era had given to another file (seed 7,655) | It answers another era only up to what it knows to be published |
| Two nodes had each lost another retirement. Each waited for the other to have all of its ledger before it confirmed the lab, and only a confirmed directory could order the two (seed 13,854) | Publishing waits only for the records |

The same change has a lone node read the directory before a receipt, as other nodes did. It used to give one for a file that was sent again, without knowing that the file had been
retired (seed 98). What remains of that [cannot be avoided](../docs/design/removals.md#where-each-is-recorded). A receipt thus takes three round trips to the directory, where it took
one for a lone node and two for others.

## Can it fail?

`scripts/plant-bugs '^lab:'` puts faults back, one at a time. All 17 are found. The table has the seed at which each run stopped.

| Planted fault | Seed |
|---|---|
| A hint retires a deposit | 4 |
| A peer with another history retires by number | 4,996 |
| One node of two confirms a restored directory alone | 537 |
| A stopped node stands in for a disk in a lab of three | 527 |
| A lab that has left still answers | 23 |
| The other node is not told of a departure | 25 |
| A peer's policy replaces a block | 93 |
| A second withdrawal waits for the first | 6 |
| A restart waits for a large index to be rewritten | 3 |
| A pin only counts retirements | 341 |
| A leaf uses an outline of an earlier era | 11,584 |
| A node of an earlier era need not vouch | 22,067 |
| A hint is passed on | 3,468 |
| A lab is confirmed after it has left | 43,262 |
| A receipt comes before the ledger is synced | 1 |
| A receipt comes without a last look at the directory | 321 |
| One node of three vouches alone | 9,663 |

Six of them lie beyond the 3,000 seeds of the tests, so run more after a change. Two were not found at first, in 200,000 schedules. For one we added a check that what is
confirmed is on enough disks, and for the other a fault that restores the directory just after it has taken a node's change.

## What it costs

On the `global` network, with four labs, in three alternating runs on a busy machine. The new binary was not a release build. Where the directory's leader happens
to be matters as much as the change.

| Mean time to the answer | 76c8faa | 9c97a19 |
|---|---|---|
| A deposit, one node | 189, 358 and 372 ms | 271, 474 and 441 ms |
| A deposit, two nodes | 229, 355 and 183 ms | 446, 563 and 851 ms |
| A withdrawal, one node | 405, 714 and 761 ms | 1,105, 1,992 and 1,542 ms |
| A withdrawal, two nodes | 458, 711 and 360 ms | 1,146, 1,452 and 2,106 ms |

A search asks the machine nothing unless the lab must vouch. A batch carries up to ten more bytes, for its era. `chaos` broke no promise in 19 runs with the machine. With
seeds 1, 2 and 8 it had 98.0, 97.8 and 95.2% good batches before eras were added, and 95.2, 98.5 and 97.8% after.
