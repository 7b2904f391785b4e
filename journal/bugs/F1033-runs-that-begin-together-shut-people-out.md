# F1033: Many runs that begin together shut people out for the first seconds

Found by checking a settling time that was eased. It is open, and is what is left of [F950](F950-whole-runs-shut-out-single-spectra.md).

## How it shows

A hundred runs begin within 2 s on a small simulated mesh. From 8 to 10 s later, half of the single spectra are still refused. Over the 40 s from second 8, 97.4% were good, and the goal is 99%.
Since quotas [surge](../surging-quota.md) it is 90.8%, because the mesh fills once more from 11 to 14 s. We take that for a surge that meets the trial of the gateways' cut.

## Cause

Each run passes for a person during its first three batches, and nothing is refused until the mesh is full.

## Tests

`single_spectra_are_served_eight_seconds_after_a_hundred_runs_began`, in `search/tests/overload/whole_runs.rs`, is an expected failure. It has the first settling time.
