# W495: Disks of an abandoned history can bring a withdrawn run back, and the lab does not say so

It is open. Seed 43,077,691 of the plan with alike digests shows it at e8c0a13a.

## How it shows

1. A run is withdrawn, and then revived. The lab's disks are copied.
2. The directory and all those disks go back to before the withdrawal. The curator withdraws the run again, and that is confirmed.
3. The directory goes back once more, and the lab starts on the copies of step 1.

The revival is searched, and the lab is not `damaged`, although its tip is from step 2.

## Cause

The second withdrawal is lost with the directory and every disk, so it can only be reported. A node does report a replacement beyond its tip whose run the tip calls withdrawn, but only if the ledger has forgotten that withdrawal (`lab/machine/loss_reporter.rs`).
Here both histories have one, with the same marks. So the ledger looks like that of a node which crashed just after an ordinary revival.

## What would mend it

The tip could name its era. A ledger that has records beyond its tip, and no agreement as late as that era, is from an abandoned history. It was found too late to change what a tip holds in 0.5.0.
Until then, look at `lab deposits` after you have started a lab on disks that had been given up.

## Tests

There is no scene yet. `SEEDS=43077691 cargo test -p spectramesh-lab --test simulation begin_alike` fails, until a change gives that seed another schedule.
