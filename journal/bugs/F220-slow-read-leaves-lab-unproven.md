# F220: on one machine, a slow read of the directory leaves healthy labs `unproven`

This bug is open. The fix of [F114](F114-frozen-hub.md) caused it, and is kept, since F114 was a stale answer, and this answer says what it lacks.

## How it showed

In [the promise check](../promise-check.md), seeds 5801 and 5802, healthy labs were `unproven` for up to a second at a time, while the nodes' cores were full.
The directory had its majority, and in one such second no node had any fault. The promises give that reason only for a directory that is silent or has just restarted.

On an idle mesh, a lab took a deposit, and then one replica of three and another lab were stopped for one batch of 600 ms. Three of six answers lacked the first lab. At b6419d2 none did.

## Cause

This is from reading the code. With no witness on another machine, a batch waits a third of its time for a read of the directory. If none comes, the labs must vouch,
and each that has a new deposit must be asked again. That try begins only when the first has ended (`ask_labs` in `node/gateway/batch_search.rs`).
So one slow lab, which keeps the first try waiting until the deadline, costs the batch all of those. [F190](F190-deposits-hide-a-far-lab.md#cost) names that cost for a gateway that is cut off, where it breaks the promises too.

## Fix

None has been tried yet. A lab could be asked again as soon as it has said that it is ahead.

## Tests

`probes/slow_read_leaves_lab_unproven.py` shows it, and is expected to fail.
