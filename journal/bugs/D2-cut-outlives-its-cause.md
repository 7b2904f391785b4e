# D2: an idle mesh refused most batches after a hiccup

Found by the testers of 8bd944f.

## How it showed

After a hiccup of 4 s, an idle mesh refused 72 to 80% of the batches for good, or left a lab out of them. After a change of route it did so for a minute or more.

## Cause

There were two. A cut begins at one delay and then aims at a lower one. On a host that takes its cores away for moments, the delay lies between the two at any load, so the cut never reached its aim.
And the estimate of a round trip rose by only 1 ms a second, so a longer route passed for a queue.

## Fix

- A cut is lifted on trial ([D3](D3-refusals-outlast-the-fault.md)) once the load and the delay have been like those from before it for 3.2 s (`overload/trial.rs`). Trials that fail get rarer.
  If nothing is known from before, or the host became busy during the fault, a trial comes after two minutes, since a flood looks the same.
- A trial that succeeds restores a gateway's aim, which could otherwise begin a new cut by itself.
- A queue keeps its length only while it is fed evenly. So five pongs in a row that are equally late, while the work varies, give the link a new round trip (`overload/route_change.rs`).

A first attempt, 1957624, lowered a cut gradually until the delay came back. It passed the probes, but it probed a full mesh too often, and three simulations of overload failed.

## Tests

In the simulation, `a_cut_ends_on_a_host_that_takes_its_cores_away_for_moments` and `a_change_of_route_is_not_taken_for_load`. Each rule also has a unit test, which `scripts/switch-off-rules` names.
The probes are `checks/probes/overload/gateway_refuses_for_good_after_a_hiccup.py`, `checks/probes/overload/lab_is_shed_for_good_after_a_hiccup.py` and `checks/probes/overload/late_lab_makes_an_idle_mesh_refuse.py`.

The third probe failed on two versions of this fix, with 17 and 26 of 300 batches refused. Its load is so even that the work hardly varied, until small changes that last were counted too.
The second failed once on a busy machine: its cut had ended within 2 s, but the lab was `stalled` for one second half a minute later. That was not traced.

## Cost

A mesh that is full under a load that it bore before has a trial now and then, and any full mesh may have one every two minutes. Each can leave the answers of a second or two partial.
A link whose pongs are very or equally late is pinged every 200 ms. A new route takes 1 to 5 s to learn, in which batches may be refused.

## Review

The rules that were added after 1bc96ec were read for arithmetic that a lab could make panic, and none was found. A pong counts as a sample only if it repeats a stamp of the leaf's own,
and samples are taken in order and 200 ms apart. A real leaf that was sent pongs and waits with times from 0 to 2^64 - 1 went on serving. The rules' effect on load was not tried again.
