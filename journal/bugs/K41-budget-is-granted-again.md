# K41: A daily budget is granted again after a cut or a lost disk

**It is open.** A review of 0.5.0 found that what was left can be cured, as [the end of this page](#what-is-still-open) says. The text up to there is older.

It was found by reading, and the guide to access admits it. The loss of a data disk is fixed, and the rest was taken for an inherent limit.

## How it shows

With a budget of 200, two nodes that could not reach each other searched 200 spectra each. A lone node searched 200 more after it had lost its disk.
A withdrawn deposit's precursor bins also stay in the directory, which the probe does not look at.

## Cause

Each node counts on its own disk, and no search waits for a peer or for the directory (`lab/access/`).

## The fix of the lost disk

A node saves the day's use beside its policy too, and takes the larger counts of the two files when it starts. That doubles those writes, for which no search waits.
A lone node that loses both places still grants one more budget for each such loss.

## Leads

A cut grants a budget at most once for each of the lab's nodes in a day. A node that hears no peer could grant only its share. But it cannot tell a cut from a peer that is down, so one dead node of two would halve every budget.
The nodes could pass their counts through the directory, which helps only while both reach it, and needs a new message that hides the researchers' names. Neither has been built.
A tester also once saw a declined batch charged, at a lab with a throttled node.

## Tests

`a_lost_data_disk_gives_no_budget_back` shows the part that is fixed. `checks/probes/access/budget_is_granted_again.py` is expected to fail, and its control to pass.

## What is still open

### How it shows

**One partition.** Each node of a lab grants a whole daily budget.

### Cause

No search waits for a peer.

### Proposed fix

Each node holds a share, and borrows the rest from peers that it reaches.
