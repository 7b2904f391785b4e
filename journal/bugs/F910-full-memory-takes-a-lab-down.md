# F910: A lab that outgrew its memory died again and again

Found by a stress probe. It was in every release. No deposit was lost, but the lab was missing from answers until somebody gave it more memory.

## How it shows

Three nodes of one lab are killed whenever they pass 250 MB, as a container would kill them, and are started again a second later. Curators send files of 10,000 spectra.
The lab took 60 of them, and then its nodes died. All nodes hold the same deposits, so having three did not help.

## Cause

A node did not know how much memory it had, and accepted every deposit that its disk could hold.

## Fix

It reads its limits, warns, and refuses the deposit that would not fit. [A lab's memory](../lab-memory.md) has the design.

## Tests

`checks/probes/storage/full_memory_takes_a_lab_down.py` is the staging above. Its half with `ulimit -d` passed in our one run without the fix, and the half that kills failed.
`checks/probes/storage/full_lab_says_so_and_recovers.py` has the warnings, nodes of unequal size, a rebuild, one file that is too large, and a limit that is lowered. The rules have tests in `lab/memory/`.
