# WR3: After restores, a lab can search another reading of a file than the one with the receipt

It is open. Found by the lab's simulation, in a study of restores at 98e6fd32.

## How it shows

In 22 of 40,000 schedules with a restore of the directory and the lab's disks, the lab ended up searching another reading of a file than the one with a standing receipt.
A prototype that fences abandoned disks had 23. That is twice as common as all failures together, and the simulation's checker does not look for it.

## Cause

It is not traced. The checker's `Disk::remembers` and `is_held` go by digest, so they take any reading of a file for the one with the receipt.

## Proposed fix

Make the checker compare readings, and trace the schedules that then fail.

## Tests

There is none yet: only a count in a denser simulation, which is in no suite, shows it.
