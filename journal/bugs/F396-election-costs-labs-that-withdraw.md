# F396: an election in the directory can cost a few answers a far lab that has just withdrawn a deposit

Found by the developer of a fix. It is what the fix of [F234](F234-election-costs-far-labs.md) left. These answers say what they lack.

## How it showed

Sixteen labs under `--wan global` each deposited and withdrew a file about once a second, and the directory's leader was stopped for 5 s, three times. Of 600 answers, 15 lacked a healthy lab.

## Cause

As in F234, a batch has waited in vain for a read, and a lab that is ahead has no time for a second trip. By reading, the same holds for a new deposit if the lab was sent no spectra because `after` names its old count,
if it is the first deposit of a lab without a summary, or if the node that is asked has not indexed it yet.

## Fix

It went when the read moved beside the search. A lab now searches its latest state and names it, so it needs no second trip.

## Tests

`checks/probes/coverage/election_costs_far_labs_that_withdraw.py` ran once with each version. With 0.2.0, 13 answers lacked a healthy lab. It now passes. No test in a crate was written for this bug alone.
