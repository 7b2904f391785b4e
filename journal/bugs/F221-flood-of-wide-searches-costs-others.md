# F221: a flood of the widest ordinary searches costs another researcher some batches

This bug is open. It is in 8bd944f too.

## How it showed

`python3 -m audit.floods --scene nearly_costly` fails. One researcher sends 1,100 batches with a deadline of 60 s, and with the widest options that count as ordinary. Another sends 20 batches a second.
Of those, 74 of 423 were partial or refused at 8bd944f, and 73 of 420 at b6419d2. After the fixes of [C6](C6-long-deadline.md) and [F100](F100-bursts-within-the-allowance.md), it is 28 of 410. No hit was wrong, and each answer said what it lacked.

## Cause

It has not been traced. It may be the first seconds of a flood, which the review of F100 saw the others lose in simulation.

## Fix

None has been tried beyond those two.

## Tests

`probes/nearly_costly_flood_costs_others.py` plays that scene, and is expected to fail.
