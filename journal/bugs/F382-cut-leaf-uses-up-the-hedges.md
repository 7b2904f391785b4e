# F382: a leaf that lost its labs cost batches those labs, although its twin was sound

Found by the promise check.

## How it showed

In seed 7102, six batches lacked an untouched lab as `stalled` after 0.25 s. It was then staged in two ways, and no hit was wrong in either.

- One leaf was cut from its 32 labs for 3 s, at 300 batches a second. From 24 to 100 batches lacked most of the labs, with half of their time left.
- One leaf was cut from three labs for 0.8 s, eight times. From the fifth cut on, about 300 batches lacked a lab as `stalled` or `overloaded`.

## Cause

There were two.

1. A second try after a leaf's verdict was paid from the budget for hedges. A leaf owes 0.4 s of work by then, which can be more than the budget. The verdict then stood, and the twin was never asked.
2. When the path healed, the leaf took the replies that had been held up for a sign of a slow lab, and began a cut. What a leaf sheds does not go to its twin.

## Fix

1. A second try is free once the paths that were tried are down (`relay/dispatch.rs`). Such a path gets no new work, so this moves only what it owed.
   A leaf withdraws its route 20 ms after its verdict. So a verdict for which the budget has no room is looked at again after 50 ms (`relay/hedging.rs`).
2. If a lab is stalled at one leaf while another goes on covering it for 150 ms, the first is not its first choice for 10 s (`relay/failed_paths.rs`).

## What was tried

- The leaf ignored the delay of all that a stall had held up. Labs that are really slow then got no cut, and the overload simulations failed.
  Ignoring only the replies that come at once failed too, since a lab whose CPU is throttled answers in the same way. Only the twin can tell them apart.
- It was enough that the twin still offered the lab. But a twin may only be late with its own verdict, and labs on thin links then changed their leaf for nothing.
- The leaf withdrew its route in the same frame as its verdict. That changed the traffic at every stall, and `asking_a_few_slow_labs_by_name_gets_nobody_refused` failed.
  That test fails on 12 of 40 other seeds without any of these changes. The fix that was kept waits only when the budget is spent.

## Tests

`all_that_a_leaf_owed_goes_to_its_twin_once_it_has_withdrawn_the_route`, and `a_leaf_that_loses_its_labs_again_and_again_costs_no_batch_that_has_time_left` in the simulation.
The probes are `checks/probes/coverage/one_cut_leaf_costs_most_labs.py` and `checks/probes/coverage/flapping_leaf_costs_healthy_labs.py`.

## Cost

The twin gets all that the leaf owed at once. A batch may wait 50 ms longer for it, and a lab may be searched through its second leaf for 10 s after a fault.
That holds even if the second leaf is the slower: after a cut of 1.5 s, a tester saw the slowest answers take 0.37 s instead of 0.08 s for that long.
