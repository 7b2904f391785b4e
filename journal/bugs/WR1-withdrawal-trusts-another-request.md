# WR1: A withdrawal that meets a second one is confirmed, and the run stays searched

It is open. Found by the lab's simulation, in a study of restores at 98e6fd32.

## How it shows

In seed 90138380 of `abandoned_histories_come`, a withdrawal was confirmed and the run stayed searched. It takes no fault: one slow write of a tip is enough.
12,000 random schedules without faults never met the race, and a scene that sweeps three delays meets it in four seconds. It was one of [W651](W651-failed-schedules-of-the-third-million.md).

## Cause

A withdrawal meets a revival that a second request has withdrawn in the ledger, and succeeds. That second request then loses against a replacement, so the run stays searched.
`Removal::next_stage` in `crates/lab/src/machine/requests/removal.rs` asks whether a file is withdrawn, and not whether this request has closed its links.

## Proposed fix

A withdrawal is confirmed only once it has closed the links of every reading itself.

## Tests

There is none yet: only seed 90138380 of the lab's simulation and a scene outside the suites show it.
