# D2: an idle mesh refused, or shed a lab, for good after a hiccup

## How it showed

Labs on a host that takes its cores away for moments were late at any load, but in time. After one fault of 4 s the gateway refused three quarters of
the same light load and never stopped. One such lab was likewise shed for good. After a change of route, an idle mesh refused for a minute or more.

## Cause

A cut begins at one delay and then aims at a lower one, and a delay between the two that does not come of load kept it alive for ever.
And a link's round trip was allowed to rise by only 1 ms a second, so a longer route passed for a queue.

## Fix

- A cut that holds the delay at its aim while much capacity is unused is put on trial (`overload/trial.rs`). It is lowered until the delay shows that it is needed, or until it ends.
  A leaf sees whether its labs are idle. A gateway compares their work with the most that they have carried (`overload/capacity.rs`).
- An aim that a collapse has lowered begins no new cut.
- A queue keeps its length only while it is fed evenly. So five pongs that are equally late, while the work varies, give a link its new round trip (`overload/route_change.rs`).

We first put every cut on trial after 3 s. That made a full mesh collapse again and again, and a greedy researcher cost the others 30% of their batches.

## Tests

`a_cut_ends_on_a_host_that_takes_its_cores_away_for_moments` and `a_change_of_route_is_not_taken_for_load` are in `crates/search/tests/overload/recovery.rs`, and both failed before.
The probes are `probes/gateway_refuses_for_good_after_a_hiccup.py`, `probes/lab_is_shed_for_good_after_a_hiccup.py` and `probes/late_lab_makes_an_idle_mesh_refuse.py`.

## Cost

A trial that fails can spoil a second or two of batches. Trials then become rarer, down to one in two minutes, which is also how often a cut in no doubt is tried.
So on a host that still takes its cores away, a cut ends within about 10 s of a short fault and not within 5. After a long fault, or if the load was never carried before, it can take two minutes.
Labs that are late at any load by more than begins a cut still count as full. The search protocol has a new version, since a backlog now names the labs' work.
