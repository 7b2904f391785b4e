# F205: a load that began around a fault is refused for long after it

Found by a developer or a reviewer of the fixes; we did not note which.

This bug is what the fix of [D3](D3-refusals-outlast-the-fault.md) left. It was fixed first for heavy researchers, and later where labs are late even when they are idle.

## How it showed

One researcher sent 6,000 spectra a second, which the mesh carried with ease. A fault of 2 to 4 s came within two seconds of their first batch. They were then refused with 429 for up to 12 s in simulation,
and for about 7 s on a real mesh. A researcher who had been sending for 15 s was whole again after 5 s.

## Cause

A trial let everything in at once, and a cut that stops only heavy researchers is calm by design. So it was tried only if the load was like that from before it.
Nothing is known of a load that has just begun, and the cut fell by 0.25 a second.

## The first fix

Such a cut now has a graded trial (`overload/easing.rs`). While the delay is under two thirds of the aim, the cut is *eased* at an even pace, and after 3.2 s it stops nothing that is on offer. Only then is it lifted.
One sample above that mark suspends the easing, and a delay that lasts undoes it. So a flood shows itself while most of it is still refused, and nothing need be known of the load.

## What was tried

- Lifting the cut at once, after a calm. The others lost 8 to 27% of their batches in a flood.
- Easing slowly at first and then faster. A flood's first cut overshoots by three quarters of its depth, so the limit was met at full speed, and the others lost 7 to 9%.
- Suspending the easing only for a delay that lasts. That is known 0.2 s later, and the others lost 6%.
- Holding the easing, and not undoing it, while the delay is between that mark and the aim. On one seed of five the others lost 6%.
- Easing every cut, in place of the guesses at whether a flood has ebbed. It made the controller ring near the limit. Each of three versions failed one of the simulations of a full mesh, or more.

## Since then

The easing is gone: heavy researchers now have [a quota](../sharing-a-full-mesh.md), which allows for the delay of idle labs.
We also tried a trial whenever the least delay before the cut was over a third of the usual one, whatever the load. It failed `a_load_under_which_the_queue_only_grew_does_not_pass_for_usual` and `a_slow_lab_is_not_excused_by_one_other_that_is_as_late`, and was dropped.

## The second fix

Where even idle labs had some delay, nothing told a new load from a flood that was held at the limit, and light researchers were refused for 7 s to two minutes.
They now have [a quota of work in flight](../quota-of-work-in-flight.md), which grows in every calm and need not tell the two apart.

## Tests

`a_heavy_researcher_who_had_just_begun_is_not_refused_after_a_fault`, in the simulation, failed before the fix. `a_heavy_flood_shows_itself_before_a_cut_that_overshot_is_lifted` bounds the queue that an easing can make.
`checks/probes/overload/heavy_researcher_is_refused_after_a_fault.py` now has no refusal from 4 s after the fault.

These failed before the second fix: `a_load_that_grew_during_a_fault_is_not_refused_on_a_busy_host`, and `checks/probes/overload/new_load_is_refused_on_a_busy_host.py`.

## Cost

A heavy researcher's flood is let in in waves of a few seconds, until its cut has fallen to the limit. A crowd that follows such a flood takes longer to be held, and from 6 to 16 s after it came, the simulated mesh gave 5% fewer good batches, as the mean of seven seeds.
The others kept 99.9% of their batches beside such a flood, on five more seeds. Floods were not measured again on real processes.

## Review

The easing was read for a state that outlives its cut, and for values out of range. A failed trial and an open spell both reset it, and it can only lower a cut, never below what is on offer while it is in force.
Its probe passes, as do those of D3 and D12. No flood was played against it on real processes.
