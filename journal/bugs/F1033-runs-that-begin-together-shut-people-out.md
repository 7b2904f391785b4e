# F1033: Many runs that begin together shut people out for the first seconds

Found by checking a settling time that was eased. It is open, and is what is left of [F950](F950-whole-runs-shut-out-single-spectra.md).

## How it shows

A hundred runs begin within 2 s on a small simulated mesh. From 8 to 10 s later, half of the single spectra are still refused. Over the 40 s from second 8, 97.4% are good, and the goal is 99%.

## Cause

Each run passes for a person during its first three batches, and nothing is refused until the mesh is full.

## Tests

`single_spectra_are_served_eight_seconds_after_a_hundred_runs_began`, in `search/tests/overload/whole_runs.rs`, is an expected failure. It has the first settling time.
