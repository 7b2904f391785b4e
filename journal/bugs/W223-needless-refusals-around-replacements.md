# W223, W226: A busy lab of several nodes refuses sound uploads around replacements

A tester found both with no fault, on a machine whose load was between 130 and 400. They are open, and no fix has been tried. The upload gets 503, and nothing is lost. `spectramesh deposit` repeats it by itself.

| Id | How it shows | Cause, from reading | What might mend it |
|---|---|---|---|
| W223 | After some 60 quick races between two replacements and a keeping of their deposit, a plain deposit was told that too many are waiting for the directory | A peer keeps a loser's file as awaited for 15 s, and admits no upload while it has 64 such files (`lab/machine/unnumbered.rs`) | Give a file up as soon as its link is used or ended |
| W226 | Eight curators replaced different runs, and 8 of 300 were told that the node is looking for deposits that it lacks | `to_compare` in `lab/machine/verdict/copies.rs` refuses while the node is still copying another curator's fresh deposit | Wait for that copy |

W223 is new since 0.4.0. The probe `two_replacements_get_receipts` met it, and was given a retry.

## Tests

The probes `losers_of_races_keep_a_deposit_out` and `busy_lab_refuses_a_replacement` are expected to fail. The first needs over four lost races a second, so it passes on a machine that is too slow for that. Races of three replacements and no keeping did not show it.
