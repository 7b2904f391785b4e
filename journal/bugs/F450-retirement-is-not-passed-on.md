# F450: of the nodes that hear the directory, only a leaf can tell a cut-off lab and gateway of a retirement

Found by a tester of the fix of [F350](F350-retired-deposit-keeps-its-hits.md).

**It is fixed where the lab's leaf hears the directory, and open otherwise.** It was filed under [F395](F395-retirement-misses-a-cut-off-lab.md) as having no fix, but that argument holds only if no node at all hears the directory.

## How it showed

A lab and one gateway were cut off from the directory. The other gateway and the aggregators were not. The administrator retired a deposit.
The other gateway told the lab, which then answered it without the deposit. From 10 to 25 s after the retirement, all 59 answers of the first gateway had the hit, with `stale_members`.
It is the same if all gateways are cut off and only the aggregators hear the directory. If any node of the lab hears it, the hits stop.

## Cause

Only the directory's own word made a lab refuse a pin that lacks a retirement. A gateway's hint does not, on purpose: no gateway or aggregator may be able to retire a deposit.
The aggregators checked in with the directory, but were told nothing of retirements.

## What is fixed

The reply to an aggregator's check-in has the latest 256 retirements of each confirmed lab that has changed, if the administrator made any of them. When a lab is to vouch for a pin that lacks one,
the leaf sends them ahead of the request. The lab takes them as a hint, and on that link alone counts them as its own. So it names them, the gateway moves its pin, and the lab is covered without the deposit.

Nobody gains any power by this. An aggregator drops such a message from a parent, and the lab passes on no number that only a gateway has hinted at. It records nothing, and tells no peer and no other leaf.
A leaf could already say what it likes in the replies that pass through it. In an outage of the directory no leaf hears anything new, and searches go on as before.

## What is open

- **The leaf is cut off too,** and only another gateway, a regional or the lab's other leaf hears the directory.
- **The directory has restarted during the cut.** The leaf's numbers are then of another era than the lab's and the gateway's, and are not used. No probe stages this.

The first needs a word that any node can pass on and none can make up. The seal on a revocation will not do, since only the directory can check it.
The next step is for the directory to *sign* each retirement, by lab and digest, with a key that labs know. A lab could then record one from any hint, and a digest holds in every era. That has not been tried.

Two other ways were weighed, and not built:

- **A lab refuses to vouch once a hint is 9 s old.** Then one lying gateway could make every lab missing for all others during an outage.
- **The leaf names the retirement in the lab's place.** The gateway would take that for the lab's word on its deposits too, and then excuse one that has a receipt.

## Tests

`crates/search/tests/retirements_by_the_leaf.rs`, and `an_aggregator_hears_once_of_the_administrators_retirement_at_a_confirmed_lab` in the directory's `members.rs`.
`probes/lab_that_was_told_of_a_retirement_still_gives_hits.py` and `probes/retirement_misses_a_cut_off_lab.py` now pass.
`probes/only_another_gateway_hears_of_a_retirement.py` shows what is open, and is expected to fail.

## Cost

The wire version is 11, and the search protocol 22. An aggregator keeps up to 1 KB for each lab at which the administrator has retired a deposit.
A cut-off lab that has missed more than 256 retirements is `behind` for a cut-off gateway. So is a node that its leaf has not told, once the gateway has moved its pin; the node that was told answers then.
