# F450: nodes that heard the directory could not tell a cut-off lab of a retirement

Found by a tester of the fix of [F350](F350-retired-deposit-keeps-its-hits.md). It was filed under [F395](F395-retirement-misses-a-cut-off-lab.md) as having no fix, but that argument holds only if no node at all hears the directory.

## How it showed

A lab and one gateway were cut off from the directory. The other gateway and the aggregators were not. The administrator retired a deposit.
The other gateway told the lab, which then answered it without the deposit. From 10 to 25 s after the retirement, all 59 answers of the first gateway had the hit, with `stale_members`.
It is the same if all gateways are cut off and only the aggregators hear the directory. If any node of the lab hears it, the hits stop.

## Cause

Only the directory's own word made a lab refuse a pin that lacks a retirement. A gateway's hint does not, on purpose: no gateway or aggregator may be able to retire a deposit.
The aggregators checked in with the directory, but were told nothing of retirements.

## Fix

The directory signs a [notice](../../docs/design/removals.md#notices) of each retirement, which every node passes on and none can make up. A lab's node vouches for no pin without it.

- **Keys.** A replica signs with the key of its certificate, and the notice carries that certificate. Every node already trusts the mesh's authority, so a mesh that is upgraded needs no new key, and no file has changed. A revoked replica's notices are ignored.
- **Restores and eras.** A notice has a hash of the retired files' digests. The lab uses the numbers only if they mean the same files in its ledger.
- **Replay.** The lab saves nothing of a notice, and forgets it once it has read the directory. A node takes each notice only once.
- **Hostile members.** A notice may take 8 KB, and a leaf charges a lab 2 ms for each. Only those that a replica has signed are kept or passed on.

A first fix had the leaf tell the lab what the directory had told the leaf. It did not help if the leaf was cut off too, or if the directory had restarted, and it caused [F485](F485-lab-behind-once-the-told-node-dies.md). It has been taken out.

Two other ways were weighed, and not built:

- **A lab refuses to vouch once a hint is 9 s old.** Then one lying gateway could make every lab missing for all others during an outage.
- **The leaf names the retirement in the lab's place.** The gateway would take that for the lab's word on its deposits too, and then excuse one that has a receipt.

## Tests

`crates/lab/tests/lab/notices.rs`, `crates/directory/src/tests/notices.rs` and `crates/node/src/aggregator/notice_tests.rs`. The simulations send no notices.
`checks/probes/removals/only_another_gateway_hears_of_a_retirement.py`, `checks/probes/removals/lab_that_was_told_of_a_retirement_still_gives_hits.py` and `checks/probes/removals/retirement_misses_a_cut_off_lab.py` pass.
`checks/probes/removals/retirement_finds_its_way_to_a_cut_off_lab.py` has a restart of the directory, a mesh in which only another lab hears it, and a way through a peer. Only the probes test what a lab's node sends on.

## Cost

Both protocols have changed. Each retirement sends every node a notice of 1 or 2 KB, which it keeps until the era ends. The nodes of a lab keep one more link to each peer, with a small message every second.
Every node learns which numbers were retired at that lab. A cut-off node that has missed more than 256 retirements, or lacks the record of one, cannot vouch until it hears from a peer or the directory.
