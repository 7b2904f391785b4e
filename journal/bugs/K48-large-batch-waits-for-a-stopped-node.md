# K48: A large batch can wait for a stopped node

It is open. It is what [F942](F942-stopped-node-in-one-region-costs-a-deadline.md) left, and the developer of that fix found it.

## How it shows

After a node has stopped once, a batch of 40 spectra or more can wait 2 s for it at each leaf.

## Suspected cause

A leaf bears twice as long a silence as the lab's latest long frame took (`search/leaf/window.rs`).

## Tests

There is none. We played the scene of `node_in_one_region_stops_often.py` with 16 stops, once with 10 batches of 50 spectra a second, and once with 40 of 100.
All 819 answers covered the lab. F942 itself showed in under 1% of batches, so a longer run may be needed.

## Proposed fix

Check whether the hedges for overdue work have ended it.
