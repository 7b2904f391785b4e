# The baseline

The tag `baseline` is 031e187: the first commit that was checked to be a whole, working federation.
Later commits are timed against it, with the same generator, flags and workloads.

It has the plain scan, one wave, one frame for each batch and lab, one connection for each link, hits
decoded at every tier, and no admission beyond a fixed bound.

| At the baseline, or a few commits before it | |
|---|---|
| Worked cases of the score | 20 of 20 |
| `hek293_hcd` through the mesh, known peptide first | 130 and 131 of 132 |
| Routed pairs that ceilings settle, 200 labs of 20,000, floor 0.7 | 61.8% |
| `bench mesh`, 200 labs of 20,000, `global`, 72 batches/s of mean 100, on a busy machine | 100% good, none wrong |
| `bench lab`, 20 million spectra, on an EPYC | about 1,500 µs a query |

Its highest passing rate at 200 labs of 100,000 is in [journal/performance-0.1.md](performance-0.1.md),
beside the final one. It collapses when overloaded and stays so ([admission.md](admission.md)), which
is why `--find-max` restarts the nodes after a failed step.
