# F522: a disk that hung held deposits without an answer, and passed for healthy

Found by a tester of the core.

## How it showed

In a lab of two, one node's syncs hung. A deposit got no status at either node, and both gave 200 at `/healthz` (`checks/probes/storage/hung_disk_holds_deposits_in_silence.py`). Nothing was lost.

## Cause

A node waited for its disk without a limit, and told its peer each second that it was still working. A plain deadline would also refuse a large deposit, or one on a slow link.

## Fix

While a deposit, a peer's copy or a removal waits, the node writes and syncs one byte every 5 s. The disk counts as hung once that has taken 30 s, and a second more for each MiB of the deposit's file.
The node then answers 503, and stops telling its peer that it is working, so the peer gives up too. After 30 s it also says so at `/healthz` and in `status`, until the trial ends. The work that was begun is finished when the disk returns.

Before an upload, a node waits at most 30 s for a peer to answer a comparison.

## Tests

Those in `lab/src/storage/disk_watch.rs`, and `lab/tests/lab/hung_peer.rs`. Only the probe shows that the node's handlers use the watch.

## Cost

A node whose disk cannot sync one byte in 30 s refuses small and new deposits meanwhile, even if it is merely busy with a large one.
A hang is noticed only when such work waits for the disk, and only if it holds the trial's file too.
