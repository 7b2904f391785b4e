# F396: an election in the directory can cost a few answers a far lab that has just withdrawn a deposit

Found by the developer of a fix. It is open, and is what the fix of [F234](F234-election-costs-far-labs.md) leaves. These answers say what they lack.

## How it showed

Sixteen labs under `--wan global` each deposited and withdrew a file about once a second, and the directory's leader was stopped for 5 s, three times. Of 600 answers, 15 lacked a healthy lab.

## Cause

As in F234, a batch has waited in vain for a read, and a lab that is ahead has no time for a second trip. By reading, the same holds for a new deposit if the lab was sent no spectra because `after` names its old count,
if it is the first deposit of a lab without a summary, or if the node that is asked has not indexed it yet.

## Why F234's fix does not reach it

A withdrawal takes candidates away. If two of a lab's nodes replied for different retirements, a relay would merge hits of a withdrawn deposit, which may displace other labs' hits. Relays would have to keep such replies apart.
A shorter wait for the read would leave time for two trips, but the farthest gateways would then often give up on a healthy directory. Neither has been tried.

## Tests

`probes/election_costs_far_labs_that_withdraw.py` shows it, and is expected to fail.
