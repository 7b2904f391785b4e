# HI2: A replaced deposit's withdrawal outlasted its replacement, and nobody was told

Found by the plan `forks` of the lab's simulation, in seed 610004240.

## How it showed

A node on an old disk read an unconfirmed directory that had a replacement. The directory then went back further. The node gave the old deposit's withdrawal back, so the run had no reading, and the lab was sound.

## Cause

The node took the withdrawal at once, and left the replacement's record in doubt. Without that record or its mark, the withdrawal passed for a curator's.

## Fix

The node marks such a deposit as replaced when it takes the withdrawal. If the replacement never comes, the lab reports it as lost.

## Tests

`a_withdrawal_whose_replacement_stays_in_doubt_does_not_pass_for_a_curators`, in the simulation.

## Cost

None.
