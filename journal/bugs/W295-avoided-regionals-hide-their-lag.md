# W295: Regionals that were short of CPU gave partial answers, and nobody was refused

## How it showed

In simulation, each regional had a slow core to itself. At two and four times their limit, the mesh completed 0.30 and 0.16 of its peak, and refused only 3 and 14% of the batches.

## Cause

A gateway set an aggregator's lag to zero for as long as it avoided that aggregator, so that its next trial began afresh. When both twins lag, both are avoided and both go on working.
So the gateway saw no lag just when it was worst, and its quota grew.

## Fix

The lag is kept, and is cleared only as the avoidance ends (`search/overload/lag.rs`). The same runs then complete 0.90 and 0.85 of the peak.

We first blamed the rule that holds the backlog to 0.1 while the labs keep up. Counting the regionals' lag there gave 0.40 and 0.07 by itself, and made a mesh refuse for longer after thin lines had healed. So it is left out.

## Tests

`regionals_that_are_short_of_cpu_have_no_cliff` failed without the fix.
