# F435: a lab that blocks its first researcher while it is cut off still shows them its bins

Found by the promise check, seed 7105. It is [an inherent limit](../../docs/reference/inherent-limits.md).

## How it showed

A lab was covered for researchers whom it had blocked 10 s before, in searches for which it had no precursor. `checks/probes/access/first_block_while_cut_off.py` stages that: the lab is `stalled` for a precursor that it holds,
and covered for one that it lacks. A lab that blocked the researcher before the cut is `stalled` for both. No hit is given away.

The frozen list excepts this from ACC-6. [C12](C12-unknown-guard.md) took the exception out of `privacy.md`, but mended only the nodes that had never heard from the lab.

## Cause

Leaves and gateways rule a lab out by its bins or ceilings if its latest word was that it blocks nobody. A lab that is cut off cannot take that word back.

## Fix

There is none while a silent lab may be ruled out by its bins. Take two runs in which a lab that blocks nobody is cut off from every other node. In the second, its curator then blocks a researcher.
No other node gets a different message, so a gateway answers that researcher alike in both. In the first run it covers the lab for a precursor that the lab lacks, and cannot for one that it has. So it tells them apart in the second run too.

The cure of [F395](F395-retirement-misses-a-cut-off-lab.md) does not carry over. An administrator has a key of the mesh, and a curator has only a token for the lab's own node.

| Idea | Why not |
|---|---|
| A lab whose paths are all down counts as blocking anyone | We tried it. One lab that is down then makes every answer `partial`, and among 2,000 some lab always is. Two tests fail, which require that such a lab is ruled out: `only_a_lab_that_is_known_to_block_nobody_is_ruled_out_by_its_bins` and `a_leaf_works_out_the_ceilings_of_a_missing_lab_for_only_some_of_a_flood`. It also does nothing until the cut has been noticed |
| A lab refuses its first block while it is cut off | The researcher would keep the bins, and get hits too by any path that is left |
| The directory keeps whether a lab blocks anyone | Not built. It helps only while the lab and the gateway both reach the directory |

A lab that wants the first idea for itself can have it, by blocking an unused name beforehand. It is then always asked.

The command no longer hides it: `policy block` names the nodes that have not heard, and exits with 3 ([F762](F762-commands-hide-a-total-cut.md)). The rest is a limit of a cut network.
