# F250: a healthy lab was missing while it indexed a deposit

Found by a developer, while fixing another bug.

## How it showed

It was the second cause of [F220](F220-slow-read-leaves-lab-unproven.md). A gateway was cut off from the directory, and a node's disk took 1.5 s over each new layer of its index. While the lab took three deposits,
113 of 223 answers called it `unproven`. In a lab of two, where the one node that leaves could reach took 250 ms, 19 of 222 did.

## Cause

A node published a deposit while it was still indexing it. Until that ended it vouched for nothing, and named no count with which it could have been asked again.
And a node that was asked for a pin just beyond its own said `behind` at once, however soon it would have had it. Only the time that gateways took to hear of a deposit or a retirement hid that.

## Fix

- A node does not publish a deposit while it is indexing it (`lab/machine/publisher.rs`), so a lone node is never short of its own pin. The receipt waited for the index already.
- A node names its published count whether or not it has indexed all of it.
- A node that lacks a deposit or a retirement of its pin holds the request, and searches it as soon as it has caught up (`search/lab/held.rs`). It sends heartbeats meanwhile.
  After 100 ms it calls itself late, as a leaf would call a silent lab. The leaf then stops timing the request, and the lab's other nodes are asked. After half of the request's time, or a second, it is `behind`.
- A node that is starting, rebuilding or stuck holds nothing. Nor does one that has gained nothing for a second, until it does.

## Tests

`crates/search/tests/search/held_requests.rs` has the rules for holding, and `crates/lab/tests/lab/slow_index.rs` those for publishing. The lab's simulation holds requests as a real node does.
`checks/probes/storage/slow_index_leaves_lab_missing.py` has both scenes, and both fail without the fix.

## Cost

- A deposit is published after it is indexed, and no longer beside that, so its receipt comes a little later. A deposit also waits for the indexing of an earlier one that is not published yet.
- A node that falls behind keeps batches waiting for up to half of their time, for a second after each deposit that it gains. A request that is held for over 100 ms may be searched twice, and is charged once.
- A lab of several nodes is still `behind` if one node has published a deposit, and all that the leaves can reach need longer than the hold to get it. That is what the word means.

## Review

The holds were read for lost wake-ups, busy loops and states that outlive their fault, and none was found. In [the runs of F140's review](F140-two-frozen-machines.md#review), each receipt and each withdrawal was followed by a search at once,
and no lab of one, two or three nodes was ever `behind` or `unproven`. The probe passes, and so does `stalled_replica_leaves_lab_behind.py`.
