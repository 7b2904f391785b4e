# F405: after a lost disk, an old upload can still be deposited a second time

Found by the author of the fix of [F312](F312-unrecorded-old-upload-is-duplicated.md), which leaves it. This bug is open.

## How it showed

`probes/emptied_node_forgets_a_superseded_upload.py` stages F312 in a lab of three. Before the node with the old upload returns, the second node loses its disk, and the third stops.
The first two then record the old upload, and the file is deposits 1 and 2, in two readings. Nothing is lost, and the older reading can be withdrawn.

## Cause

Only the lab's ledgers say that the upload was superseded. The emptied node gets the mark back when it next compares with the third, but here it vouches for a copy before that.

## Fix

There is none yet. These were thought through, and not built:

| Idea | Why not |
|---|---|
| An emptied node vouches for no copy until it has heard every peer | The lab would take no deposit at all while its third node is down |
| A node settles nothing while it lacks a recorded file that a silent peer may have | New deposits wait for the settling, so it has the same cost |
| The directory keeps the marks too, and refuses such a digest | It is sound, and the one to try. It changes the directory's log and snapshots, and what a lab gives back after a restore |
