# WR1: A withdrawal that met a second one was confirmed, and the run stayed searched

Found by the lab's simulation, in a study of restores at 98e6fd32. It was one of [W651](W651-failed-schedules-of-the-third-million.md).

## How it showed

In seed 90138380 of `abandoned_histories_come`, a withdrawal was confirmed and the run stayed searched. It took no fault: one slow write of a tip was enough.
12,000 random schedules without faults never met the race, and a scene that sweeps three delays meets it in four seconds.

## Cause

A withdrawal met a revival that a second request had withdrawn in the ledger, and succeeded. That second request then lost against a replacement.
`Removal::next_stage` asked whether a file was withdrawn, and not whether this request had closed its links.

## Fix

A withdrawal is confirmed only once it has closed the links of every reading itself. With [WR2](WR2-second-race-of-withdrawals.md) that makes one rule: a withdrawal that is confirmed has ended every revival that began before it.

## Tests

`a_withdrawal_does_not_succeed_by_another_that_then_loses_against_a_replacement`, in the lab's simulation.

## Cost

A withdrawal that meets another reading of its run takes one more round.
