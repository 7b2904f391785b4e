# F220: a healthy lab that has just deposited is `unproven`

This bug is open. The fix of [F114](F114-frozen-hub.md) caused it, and is kept, since F114 was a stale answer, and this answer says what it lacks.

## How it showed

In [the promise check](../promise-check.md), seeds 5801 to 5803, healthy labs were `unproven` for up to 2 s at a time, while the nodes' cores were full.
In most spells the directory had its majority, and in one such second no node had any fault. The promises give that reason only for a directory that is silent or has just restarted.

At a gateway that was cut off, seed 5803 also lost labs of one node for a tenth of a second, four times, each while a deposit was under way there. Those batches had half of their time left.

On an idle mesh, a lab took a deposit, and then one replica of three and another lab were stopped for one batch of 600 ms. Three of six answers lacked the first lab. At b6419d2 none did.

## Cause

This is from reading the code. With no witness on another machine, a batch waits a third of its time for a read of the directory. If none comes, the labs must vouch,
and each that has a new deposit must be asked again. That try begins only when the first has ended (`ask_labs` in `node/gateway/batch_search.rs`).
So one slow lab, which keeps the first try waiting until the deadline, costs the batch all of those. [F190](F190-deposits-hide-a-far-lab.md#cost) names that cost for a gateway that is cut off, where it breaks the promises too.

A lab also cannot vouch while it has published a deposit and not yet indexed it (`leased_through`). Its older pin used to be excused. Now the first try excuses nothing, and a lab that is plainly `unproven` gets no second.

## Fix

None has been tried yet. A lab could be asked again as soon as it has said that it is ahead, and could say so before it has indexed the deposit.

## Tests

`probes/slow_read_leaves_lab_unproven.py` shows the first cause, and is expected to fail. The second has no probe yet.
