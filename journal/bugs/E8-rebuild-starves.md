# E8: a rebuild starved beside one busy process

Found by the testers of 8bd944f.

## How it showed

A rebuild of the index that takes 0.9 s took 210 s beside one ordinary busy process, and the lab was missing meanwhile.
`checks/probes/storage/rebuild_starves_on_a_busy_machine.py` and `checks/probes/storage/rebuild_starves_beside_busy_process.py` show it.

## Cause

A rebuild ran under Linux's idle policy, which gets 0.3% of a core that anything else wants.

## Fix

There is now one way to give way, for merges, checks and rebuilds alike: niceness 10, which keeps a tenth of a busy core (`lab/niceness.rs`).
The idle policy, its library and the exception in the guide to sizing are gone.

## Tests

In `lab/niceness.rs`, `the_work_and_its_threads_keep_the_policy_that_gives_them_a_share_of_a_busy_core` replaces
`only_the_highest_niceness_and_its_threads_take_the_idle_policy`, which required the bug. The other test there now wants niceness 10, where it wanted 19.

## Cost

Where many labs share a machine, the others' searches now give a tenth of each core to a lab that rebuilds, and may queue behind it for a moment.

## Review

Both probes pass. The replaced test required the idle policy, which was the bug, and the new one refuses any change of policy.
