# F160: a newcomer lacks a lab for some seconds, behind a queue of long deadlines

This bug is open. It is what the fix of [C6](C6-long-deadline.md) leaves.

## How it showed

One researcher had a lab on a thin link to themselves, and flooded it with a long deadline. The first other researcher to come lacked the lab for 4 to 7 s in simulation, and for 16 s on one seed of four, which was not traced.
A flood with the usual deadline cost a newcomer 1 to 2 s. `probes/newcomer_waits_behind_long_deadlines.py` shows it.

## Cause

A researcher may queue for seconds if nobody else has asked the leaf's labs for ten minutes. What is on the link by then cannot be overtaken, and must drain first.

## Fix

None yet. A lower bound on that queue would shed the batches of a researcher who is alone with a slow lab, and has rightly set a long deadline.
Half the bound cut the longest queue only from 10 s to 7 s, and was not kept. Such a queue would have to stand at the leaf. C6's page says why the first attempt at that failed.
