# K41: A daily budget is granted again after a cut or a lost disk

It was found by reading, and the guide to access admits it. It is open.

## How it shows

With a budget of 200, two nodes that could not reach each other searched 200 spectra each. A lone node searched 200 more after it had lost its disk.
A withdrawn deposit's precursor bins also stay in the directory, which the probe does not look at.

## Suspected cause

Each node counts on its own disk, and no search waits for a peer or for the directory (`lab/access/`).

## Leads

A node that hears no peer could grant only its share. A tester also once saw a declined batch charged, at a lab with a throttled node.

## Tests

`checks/probes/access/budget_is_granted_again.py` is expected to fail, and its control to pass.
