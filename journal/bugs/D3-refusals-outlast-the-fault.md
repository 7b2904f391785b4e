# D3: refusals lasted 8 to 14 s after a fault

Found by the testers of 8bd944f.

## How it showed

Gateways went on refusing an idle mesh for about 10 s, where 5 are promised. The simulation's test of that had been eased to 10 s.

## Cause

A gateway's cut falls by at most 0.25 a second, from as high as 5, and a leaf's by 0.5. Also, an idle aggregator answered its first ping with the backlog of the overload that had ended.

## Fix

A quicker fall would overshoot in every flood. So a cut falls as before, and after 3.2 s under its aim it is lifted on trial (`overload/trial.rs`). If the delay returns within 3 s, the cut is back
at once, no deeper than it was. A cut that overshoots at the start of a flood can be calm for as long, but its delay creeps back. So the calm must last twice as long if the delay is over two thirds of the aim.
That was not enough [on real processes](../cost-of-fixes.md). So it must also last twice as long under far more requests than before the cut, unless they have ebbed or the mean delay is under a third of the aim.
A cut that stops only heavy researchers is calm by design, so it is tried only under [D2's rules](D2-cut-outlives-its-cause.md#fix), or after it has been [eased](F205-heavy-researcher-refused-after-a-fault.md#the-first-fix).

An aggregator that has been idle for half a second reports no backlog.

## Tests

`tests/overload/recovery.rs` has recovery as a property: five seconds after a flood, thin links, a want of CPU or a stop, at each tier and on three seeds, every batch of a light load is complete.
`a_mesh_that_is_far_too_full_refuses_and_recovers_when_the_load_falls` has its 5 s again. The probes are `checks/probes/overload/refusals_outlast_the_fault.py` and `checks/probes/overload/refusals_outlast_a_slow_spell.py`.

`a_deep_cut_does_not_let_the_whole_flood_in_at_once` required the bug, since it made a release take 6 s. Two tests replace it: `a_deep_cut_falls_slowly_until_it_is_tried` has a tighter bound for
the first 3 s, and `a_cut_that_fails_its_trial_is_back_at_once_and_no_deeper` bounds what follows.

## Cost

If a hiccup deepens the cut during a flood, the calm that follows can end in a trial, which lets the whole flood in for most of a second. The answers of about 2 s are then partial.
Where even an idle lab has a third of the aim for a delay, and the load is well above that from before the fault, the trial comes only after 6.4 s. Recovery then misses its five seconds.

## Review

Floods of 1.2 to 10 times the peak were simulated for up to 140 s: from cold, after a light load, after a hiccup, and from one heavy researcher. No cycle of trials and collapses sustained itself.
But a mesh that carries only 50 batches a second is calm for 3.2 s by chance. It had a failed trial about every 30 s, and gave 4 to 5% fewer good batches than without trials. In the minute after a hiccup it gave 18% fewer.
The others lost nothing by the trials of a heavy researcher's cut. One who had only just begun recovered slowly, which is [F205](F205-heavy-researcher-refused-after-a-fault.md).

The longer calm for a delay that creeps back came after those runs, and was only read. Its delays lie between 0 and 1 whatever a lab sends, and it at most doubles the wait.

The longer calm under more requests was then attacked in simulation. A light load that grew fourfold during a fault was whole after 5 s at labs that stop for 45 ms at a time, and not at those that stop for 60 or 80 ms.
That is the cost above, and is part of F205.

The simulations of recovery were run on seeds 4 to 6 too. One scene of seed 4 refused one batch just after the five seconds, with F205's fix and without it. All labs had had a hundredth of their CPU for 20 s.
A simulated core stays slow for up to half a second more, the last late reply was heard of after 1.9 s, and the trial came 3.2 s after that. So a deep backlog uses up the whole margin.

In the promise check's seed 5811, two thirds of the batches were refused 5 s after `given_up`, at 70% of the limit. That was not this bug, for the mesh was full.
The limit had been measured five minutes and 14,000 deposits earlier, and a quarter of it had come to wait 145 ms in place of 76. Batches had been refused for 40 s, those admitted waited 240 to 420 ms, and the refusals ended within 2 s of the load's fall.
Three more plays of that episode, on a fresh mesh, broke no promise. In them the labs' erasing of withdrawn deposits took up to a quarter of the cores. It pauses for 10 s after a restore, and the worst refusals began when it went on.
Making it give way to searches, as a merge does, did not help in two pairs of runs, so that is not in force.

Seed 4's refusal does not show a broken promise. The simulated cores are still at a hundredth for 0.3 to 0.5 s after the moment from which the test counts, and the trial came 5.1 s after that moment.
