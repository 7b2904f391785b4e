# K3: a lab was covered without a deposit that had a receipt, or with a withdrawn one

The documents named this as a limit. An independent tester of the known issues staged it, and showed that one bad disk of three was enough.

## How it showed

After a backup, one deposit is withdrawn and another is saved. The directory is restored, and one disk of the lab is set back or emptied. In a lab of three, a second node has missed both changes, and the third is down for a while.
Answers were then `complete`, with the withdrawn deposit and without the saved one, and the saved one's number went to another file. The gateways had run throughout, and had seen everything.

## Causes

1. Any two nodes of three confirmed a restored directory, after waiting 500 ms for the third. That is sound only if both their disks are.
2. A gateway's memory only marked the lab as renumbered. It kept no withdrawals, and covered the lab all the same.
3. An emptied node copies the first peer that it meets. If that had a stale record from an earlier restore, the two outvoted the node that had the receipt. The simulation found this once the first cause was gone (seed 2466, with tails).

## Fix

[labs-that-go-back.md](../labs-that-go-back.md) has the options.

1. A lab confirms with all its nodes, or with all but one if each of those has caught up since it started (`lab/machine/quorum.rs`). The timer and the special case for two nodes are gone.
2. A gateway doubts all that it has seen whenever it reads the directory anew (`directory/witness.rs`). What the confirmed lab lacks becomes a sealed record of a loss. No gateway covers that lab, and the lost numbers go to no other file,
   until the lab has it back or `lab settle --accept-loss` is run.
3. A record that is not known to be published gives way to a peer's that is, or that is of a later era, however many nodes have it.

## Tests

- The simulation excused a lab of three once fewer than two disks had a promise. Without that excuse, 5 of its 3,000 usual schedules failed, the first being seed 425.
- `gateways_cover_no_lab_that_has_lost_what_they_have_seen` runs the real `Witness` in the simulation. It caught a mistake of the first draft, which forgot a lab that had left, although a restore can bring that back.
- `two_nodes_that_have_just_started_give_no_number_without_the_third`, `two_nodes_that_have_caught_up_confirm_their_lab_without_the_third`, `an_emptied_node_and_a_stale_one_do_not_outvote_a_receipt` and `directory/tests/losses.rs`.
- The probes `forgetful_lab_is_covered` and `damaged_lab_is_mended_or_goes_on`. `scripts/plant-bugs` has a plant for each cause.

## What it cost

A lab of three with a dead node stays out if another node restarts together with the directory. The dead one must then be started, if only on an empty disk. A lab that has really lost something needs its curator.

## What is left

- A file that arrives between the lab's confirmation and the first gateway's report can still get a lost number. The lab is then `damaged` all the same. Closing that gap needs an era that opens only when gateways have spoken.
- Nothing shows a loss that no gateway had read from the directory, or had saved before it stopped.
- If one disk has the receipt, a second has a stale record for its number, and neither era descends from the other, the emptied third still decides. That takes two restores. Gateways then report the loss.
- Of 12,000 new schedules with gateways' memories, 5 still fail that test. In seeds 201786 and 208130 the lab had outgrown the count that a gateway had seen, with other files, and was covered. By reading, that gateway had only the lab's word then.
  In 205063, 205701 and 211018 a lab confirmed a record without publishing it again, which the directory does not count as a loss.
- A withdrawal that gateways had seen, and that no curator was told is safe, counts as lost too. With all disks kept, 15 acceptances were needed in those schedules. Repeating the withdrawal ends that as well.
- The first rule holds once all the lab's nodes are upgraded, and the second once the replicas and the gateways are.
- The fix caused [K57](K57-accepted-loss-comes-back.md) and [K59](K59-old-replica-keeps-a-lab-damaged.md), which are fixed, and [K58](K58-new-lab-waits-for-its-third-node.md), which is open. A power cut can still give a lost number away ([K61](K61-power-cut-gives-a-lost-number-away.md)).
