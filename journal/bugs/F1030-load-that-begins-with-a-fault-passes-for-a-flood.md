# F1030: A heavy load that begins with a fault gets 429 for long after it

Reported by the quota's author, and staged by somebody who did not write it. It was a regression, and is fixed. No answer is wrong.

## How it shows

A heavy researcher begins to send 60 batches a second just as a fault of 6 s slows all labs. In simulation, the last refusal comes up to 15 s after the fault. From 5 to 9 s after thin links, 91% of the batches are refused.
The same test passes with the overload rules of 0.2.0. A larger load should need longer, since the quota must grow to it.

## Cause

`Quota::begin` blames the load if it is over twice what the mesh has calmly served. A flood's quota does not end in a calm, but grows by a fifth a second. To a gateway that has never seen the mesh bear this load, slowed labs look like small ones.

## What was tried

Only more work can show that the fault has gone, and in a real flood more work harms people. Each row is seed 1, over eight scenes: three wants of CPU and thin links, with large labs and thin ones.
The commit "Try ending a flood's quota once the labs outdo their limit" has all but the last row.

| Rule | The last refusal, at worst | Older tests that fail |
|---|---|---|
| As it is | 15.3 s | None |
| It was no flood once the labs serve twice what they did when last late | 11.0 s | At least two of `tests/quota.rs` |
| The same at 1.5 times, growing by 0.4 a second after 1.6 s of calm | 7.0 s | Those, and at least one of `whole_runs.rs`, with 95% good |
| The same at 1.25 times, after 1 s of calm | 5.5 s | At least five, one with 87% good |
| Nothing is a flood | 3.9 s | At least three of `tests/quota.rs` |
| It was no flood if the labs are still saturated after 3.2 s, whatever they serve | Over 5 s, in the one scene that was run | All four of `whole_runs.rs`, with as little as 55% good |

## Fix

Leaves measure for what share of the time their labs owe a reply. When that is as low as usual, a flood's quota *surges*, and is put back if trouble follows. [The journal](../surging-quota.md) has the designs and their figures.

A surge ends once the labs are 20 points busier than usual. A load beyond that gets the rest at the old pace, a fifth more each second. That is open, as [F1240](F1240-busy-labs-get-no-surge.md).

## Tests

These failed before the fix: `a_heavy_researcher_who_began_with_a_fault_is_not_refused_after_it` and `..._with_a_want_of_cpu_...` in the simulation, and `checks/probes/overload/load_that_began_with_a_fault_is_refused_after_it.py` on real processes.
