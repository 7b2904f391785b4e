# The level at which a mesh begins

## The problem

Many fixes hold only from level 16, so a new mesh must begin there. But a level never falls, and it stops every gateway and aggregator of 0.3.0. So no older mesh may get there by itself.

## The options

Only the last was built.

| Option | What speaks against it |
|---|---|
| An empty directory begins at its replicas' newest level | An old mesh that loses its directory in the middle of an upgrade would stop its own gateways |
| A setting in each replica's file | Files that are written by hand would begin at 15 |
| `up` and `admin found` raise the level | `admin found` ends before any node runs |
| Every node takes the level from the authority's certificate | With replicas of 0.3.0, nodes would use a level that the directory lacks |
| **The certificate names a level, and the first log begins with it if all replicas have it** | A node is at 15 until its first check-in |

## The upgrade from 0.3.0

`python3 -m checks.promises --upgrade-from` ran four times while the fixes were being made, always on cores that builds shared. No run had a wrong answer or a loss.

| Run | Good batches during the upgrade |
|---|---|
| Before keepers and the cure of F1240, twice | 11,152 of 11,190 in the first. The second also kept the 99% |
| After both, with the mesh on two cores beside a full test run | 6,061 of 12,506, which fails. Most of the rest were refused |
| The same build with `--mishaps`, at a fifth of that rate | Passed. It has no such floor |
