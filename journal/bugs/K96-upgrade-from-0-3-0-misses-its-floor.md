# K96: An upgrade from 0.3.0 under load misses its floor of good batches

The promise check showed it. It is open.

## How it shows

In one run on a nearly idle machine, 6,920 of 7,123 batches were good during the upgrade, which is 97.2% and not 99%. No answer was wrong, and nothing was lost. [Two runs before the keepers and the cure of F1240](../level-of-a-new-mesh.md) had passed. The cause has not been traced.

## Tests

`python3 -m checks.promises --upgrade-from`, which `.ci/rest` runs, and does not expect to fail.
