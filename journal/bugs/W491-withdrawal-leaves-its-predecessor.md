# W491: A withdrawal was confirmed although the deposit's predecessor was searched again

Seed 36,081,392 of the plan with replacements found it. The directory and the lab's disks must both go back. No release has it.

## Cause

A replacement had its receipt, and the administrator later retired it. A restore lost its publication, and gateways gave the retirement back. It then counted as retired before it could take over, so its predecessor stayed.
The lab reported that loss. But the curator's withdrawal of the replacement succeeded, which says that the run is gone.

## Fix

A replacement that never took over is still withdrawn alone, since its predecessor may be the one to keep. The answer is now the 409 that names a reading which stays, and the command that takes the whole run back.

## Tests

`a_withdrawal_that_leaves_its_predecessor_searched_says_so`.
