# W490: A replacement missed a confirmed correction, if a later one had failed

Seed 37,003,426 of the plan with replacements found it. It needs only a slow message, and no release has it.

## Cause

A replacement's record was a second on its way. Meanwhile a correction of the old deposit was confirmed, and another was half done. A replacement inherits only a version that two nodes are known to have had, since any other may be a failed write on one disk.
But a ledger held one version of each context. The half-done one had taken the confirmed one's place, so nothing was inherited, and the run was searched by its context from before both.

## Fix

While a ledger holds a version that may be a failed write, it keeps the last copied one too, also in its file. That is what a replacement inherits, and what a withdrawal marks as erased.
To inherit the half-done one would have let a failed write outrank a context that the replacement was given.

## Tests

`a_replacement_inherits_a_confirmed_correction_behind_one_that_has_failed`.
