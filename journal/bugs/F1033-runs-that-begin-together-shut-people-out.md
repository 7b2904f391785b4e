# F1033: Many runs that begin together shut people out for the first seconds

Found by checking a settling time that was eased. It is fixed, and was what was left of [F950](F950-whole-runs-shut-out-single-spectra.md).

## How it showed

A hundred runs begin within 2 s on a small simulated mesh. From 8 to 10 s later, half of the single spectra are still refused. Over the 40 s from second 8, 97.4% were good, and the goal is 99%.
Since quotas [surge](../surging-quota.md) it is 90.8%, because the mesh fills once more from 11 to 14 s. We take that for a surge that meets the trial of the gateways' cut.

## Cause

Each run passes for a person during its first three batches, and nothing is refused until the mesh is full.

## Fix

Light researchers have [a quota of work in flight](../quota-of-work-in-flight.md), in which a full batch must leave room for small ones. A run that turns out to be heavy cannot bypass it. That page has the cost.

## Tests

`single_spectra_are_served_beside_a_hundred_runs_that_each_send_little`, in `search/tests/overload/whole_runs.rs`, counts from 8 s again, as it first did. In that form it failed before the fix.
