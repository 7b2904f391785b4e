# F234: an election in the directory can cost a few answers a far lab

This bug is open. The fix of [F140](F140-two-frozen-machines.md) caused it, and is kept, since F140 was a stale answer, and these answers say what they lack.

## How it showed

Sixteen labs under `--wan global` deposited once a second, and the directory's leader was stopped for 5 s, three times. Of 600 answers, 9 lacked a healthy lab. At 043e7ad none did.

With 2,000 labs, the leader was killed together with a gateway and two aggregators. Over 40 s, 99.09% of the batches were good, against 99.90% at 043e7ad. The worst second, with 78%, came 2 to 3 s after the kill.

## Cause

This is from reading the code. A batch waits up to two fifths of its time for a read that does not come, and then has the labs vouch. One that has just deposited is ahead, and must be asked twice.
A far lab needs more time for that than is left. The same holds just after the election, when the deposits that have waited are published, and the gateway has not yet found the new leader.

## Fix

A gateway stops waiting as soon as a glance has failed, so a leader whose port is closed costs no wait. Nothing more has been tried.
The followers could name the deposits in their logs, so that the first try has the right pins. Or a lab that is ahead could search what it has, and name that count with its hits.

## Tests

`probes/election_costs_far_labs.py` shows it, and is expected to fail.
