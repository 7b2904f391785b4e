# F205: a heavy researcher who had just begun is refused for 10 s after a fault

This bug is open. It is what the fix of [D3](D3-refusals-outlast-the-fault.md) leaves.

## How it showed

One researcher sent 6,000 spectra a second, which the mesh carried with ease. A fault of 2 to 4 s came within two seconds of their first batch. They were then refused with 429 for up to 12 s in simulation,
and for about 7 s on a real mesh. Nobody else is refused. A researcher who had been sending for 15 s was whole again after 5 s.

## Cause

A cut that stops only heavy researchers is not tried for being calm, but only if the load is like that from before it. Nothing is known of a load that has just begun, so the cut falls by 0.25 a second.

By reading, light researchers can meet a milder form. If far more is offered than before the fault, and even idle labs have some delay, a flood cannot be ruled out, and the trial comes only after 6.4 s.

## What was tried

Such a cut was also tried after 3.2 s under half its aim. That ended the refusals within 5 s. But the first cut of a real flood overshoots, and is as calm for as long. The trial then let the whole
flood in, the others lost 8 to 27% of their batches, and three simulations failed. That is worse than this bug, so it is not in force.

## Tests

These are expected to fail: `a_heavy_researcher_who_had_just_begun_is_not_refused_after_a_fault`, in the simulation, and `probes/heavy_researcher_is_refused_after_a_fault.py`.
The probe is near its limit, and does not fail in every run.
