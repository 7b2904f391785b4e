# F1040: Labs stay `overloaded` after slow links heal, and `chaos --seed 9311` misses its floor

It is open. It costs only coverage: no run had a wrong, stale or late answer.

## How it shows

`spectramesh chaos --seed 9311` must have 90% of good batches. These are all our runs, each on three cores of its own.

| Build | Good | Refused | Lacked a healthy lab |
|---|---|---|---|
| 0.2.0 | 89.8% | 3 | 124 |
| Before the new gateway, tree and rules of overload | 93.0%, 91.2% | 28, 12 | 69, 100 |
| About 6bc15142, with them, and before guessed thresholds | 89.0%, 88.9% | 35, 85 | 115, 64 |

So the seed is hard for every build. It slows a leaf's link to 0.04 Mbit/s, and then a regional's, which cost about 60 batches before the changes too. Two runs are few, but the logs show two losses that are new.

- One gateway refused 11 batches with 429 in one run, and about 60 in the other. The earlier build refused 1 in the run that we read. This looks like F1030.
- Labs are `overloaded` within 2 ms, seconds after the last slow link has healed. In the first run that was at 24.9 s, and 14 batches from 26 to 29 s lacked healthy labs so. The earlier build lost none there.

## Cause

We suspect the cut of a line, in `search/overload/line.rs`. It falls slowly, and sheds even while its queue is empty. If the twin is then paused, as here, the batch has no other way. We did not prove this, and have tried no fix. We would first spare a line whose queue is empty, and run the tests of thin lines.

Our first guess was the directory read beside the search. Nothing in the logs points to it, but we ran no build with that change alone.

The other refusals that we read are 503, from a gateway that restarted just before the directory was restored.
