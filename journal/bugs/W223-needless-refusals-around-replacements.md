# W223, W226: A busy lab of several nodes refused sound uploads around replacements

A tester found both with no fault, on a machine whose load was between 130 and 400. The upload got 503, and nothing was lost. No release has them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W223 | After some 60 quick races between two replacements and a keeping of their deposit, a plain deposit was told that too many are waiting for the directory | A peer counted each loser's copy as awaited for 15 s, and admits no upload while it has 64 such files | Once it has 32, it reads their links. One that is used or closed counts no more (`lab/machine/set_aside.rs`) |
| W226 | Eight curators replaced different runs, and 8 of 300 were told that the node is looking for deposits that it lacks | An upload must be compared with every live deposit, and the node was still copying another curator's | The upload waits up to 8 s for that copy |

A loser's copy is not set aside at once, since a request at that node would take it back at its next step.

## Tests

The probes `losers_of_races_keep_a_deposit_out` and `busy_lab_refuses_a_replacement` need a race, and can pass without the fix. The scenes `the_copies_of_replacements_that_have_lost_their_race_keep_no_deposit_out` and `a_command_waits_for_the_copy_of_another_curators_deposit` need none.
