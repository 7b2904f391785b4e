# K43, K47, K48: Batches were late on busy machines, and large ones wait for a stopped node

They were found by the audit and by runs under overload. K48 is what [F942](F942-stopped-node-in-one-region-costs-a-deadline.md) left. They are open.

## How it shows

- K43: before 0.2.0, on [overloaded machines](../overload.md), up to thousands of searches got no reply in 5 s. The client was late too. A tester's overload of 0.3.0 on two cores did not show it, though 146 refusals came over 0.5 s late.
- K47: [the audit](../last-check-0.3.md) had 45 late batches of 140 with seed 11, and 2 good ones of 6 with seed 19. Its own threads woke up to 250 ms late.
- K48: after a node has stopped once, a batch of 40 spectra or more can wait 2 s for it at each leaf.

## Suspected cause

K43 and K47 have not been traced, and have no test, since nothing in those runs tells the mesh's delay from the machine's. For K48, a leaf bears twice as long a silence as the lab's latest long frame took (`search/leaf/window.rs`).

## Tests

There is none. For K48, we played the scene of `node_in_one_region_stops_often.py` with 16 stops, once with 10 batches of 50 spectra a second, and once with 40 of 100.
All 819 answers covered the lab. F942 itself showed in under 1% of batches, so a longer run may be needed.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Judge by the kernel's time stamps, with the client on cores of its own. Check whether the hedges for overdue work have ended it.
