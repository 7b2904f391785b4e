# F435: a lab that blocks its first researcher while it is cut off still shows them its bins

Found by the promise check, seed 7105. This bug is open.

## How it showed

A lab was covered for researchers whom it had blocked 10 s before, in searches for which it had no precursor. `checks/probes/access/first_block_while_cut_off.py` stages that: the lab is `stalled` for a precursor that it holds,
and covered for one that it lacks. A lab that blocked the researcher before the cut is `stalled` for both. No hit is given away.

The frozen list excepts this from ACC-6. [C12](C12-unknown-guard.md) took the exception out of `privacy.md`, but mended only the nodes that had never heard from the lab.

## Cause

Leaves and gateways rule a lab out by its bins or ceilings if its latest word was that it blocks nobody. A lab that is cut off cannot take that word back.

## Fix

There is none yet. To a gateway, a silent lab that has just blocked someone looks exactly like one that has not. So either no silent lab is ever ruled out, or the block cannot count during the cut.

| Idea | Why not |
|---|---|
| A lab whose paths are all down counts as blocking anyone | We tried it. One lab that is down then makes every answer `partial`, and among 2,000 some lab always is. Two tests fail, which require that such a lab is ruled out: `only_a_lab_that_is_known_to_block_nobody_is_ruled_out_by_its_bins` and `a_leaf_works_out_the_ceilings_of_a_missing_lab_for_only_some_of_a_flood`. It also does nothing until the cut has been noticed |
| A lab refuses its first block while it is cut off | The researcher would keep the bins, and get hits too by any path that is left |
| The directory keeps whether a lab blocks anyone | Not built. It helps only while the lab and the gateway both reach the directory |

A lab that wants the first idea for itself can have it, by blocking an unused name beforehand. It is then always asked.

The command no longer hides it: `policy block` names the nodes that have not heard, and exits with 3 ([F762](F762-commands-hide-a-total-cut.md)). The rest is a limit of a cut network.
