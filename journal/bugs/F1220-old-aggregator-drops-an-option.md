# F1220: An old aggregator passed a search on without its new option

Found by reading the first design of levels, and then staged. No release can show it yet, since no option is newer than level 15.

## How it shows

The level has risen. Two regionals and a leaf are restored from earlier backups, the leaf with its old binary, and none of them reaches the directory.
Within 8 s, 55 searches with the made-up option `from_deposit` had hits from deposits that it excludes. Their labs were listed as covered.

## Cause

Only a leaf compared a batch's level with its child's. Higher up, a node refused a link that was older than the level that it had heard.
A regional with an old disk has heard none. So it let the old leaf in, and that link has no room for the option.

## Fix

No node sends a request down a link that is too old for it. It closes the link instead, and the labs are asked on their other paths. That rests on the request alone, and on nothing that a node remembers.

## Test

`python3 -m checks.promises --upgrade BINARY --mishaps`, which CI runs. It failed as above on seed 122004.
