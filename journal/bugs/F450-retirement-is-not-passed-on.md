# F450: a retirement does not reach a cut-off lab and gateway by way of the nodes that hear the directory

Found by a tester of the fix of [F350](F350-retired-deposit-keeps-its-hits.md).

**It is open.** It was filed under [F395](F395-retirement-misses-a-cut-off-lab.md) as having no fix, but that argument holds only if no node at all hears the directory.

## How it showed

A lab and one gateway were cut off from the directory. The other gateway and the aggregators were not. The administrator retired a deposit.
The other gateway told the lab, which then answered it without the deposit. From 10 to 25 s after the retirement, all 59 answers of the first gateway had the hit, with `stale_members`.
It is the same if all gateways are cut off and only the aggregators hear the directory. If any node of the lab hears it, the hits stop.

## Cause

Only the directory's own word makes a lab refuse a pin that lacks a retirement. A gateway's hint does not, on purpose: no gateway or aggregator may be able to retire a deposit.
The aggregators check in with the directory, but are told nothing of retirements.

## Tests

`probes/lab_that_was_told_of_a_retirement_still_gives_hits.py` and `probes/retirement_misses_a_cut_off_lab.py` show it, and are expected to fail.
