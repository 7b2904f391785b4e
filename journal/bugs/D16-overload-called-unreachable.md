# D16: overload was called `unreachable`, and batches were refused beside a refill

Found by the testers of 8bd944f.

## How it showed

[The promise check](../promise-check.md) saw labs called `unreachable` while every node was up and only slow.
It also saw 64 batches refused under a light load, beside a refill. A third part has [a page of its own](D16-behind-during-a-withdrawal.md).

## Cause

A gateway or a regional called the labs of any silent aggregator `unreachable`. And an aggregator offered a stalled lab at the same cost as one that had gone,
so the reason could come from a leaf that the lab had left.

The refill was most likely a bystander. The check names any lab's fault that is near a refusal, and an episode begins at the moment when the load falls to its share.
So a cut that outlasts the previous episode, which is [D3](D3-refusals-outlast-the-fault.md) or [F205](F205-heavy-researcher-refused-after-a-fault.md), is reported beside the faults of the next.
The first record was not kept, so that is an inference from these runs of the check. In each, three labs' nodes got an empty disk again and again for 14 s, at a quarter of the limit.

| Code | Before the refills | Refusals reported beside them |
|---|---|---|
| 8bd944f | A light load | None, in 21 refills |
| 8bd944f | 1.5 times the limit | 1 |
| 8bd944f | 3 times the limit | 12. They were the tail of the cut, and faded while the refills went on |
| With the fixes of D3 and F205 | The same rate | None. The last refusal came within 4 s of the load's fall |

## Fix

A lab behind an aggregator that is connected but silent is now `stalled`. On the wire that is a reason of its own, so that a gateway still asks a regional's twin.
A lab that has gone costs more than a stalled one, and is `unreachable` only if no silent path leads to it either.

## What was tried

`checks/probes/overload/refill_gets_batches_refused.py` refills a node under a light load: at full speed, while the node is stopped again and again, and over a thin link.
Every batch was complete on 8bd944f, on b6419d2 and with the fix of F205. The gateway's backlog reached 0.13, 0.18 and 0.01, where a cut begins at 0.24.

## Tests

The tests of the reasons are in `crates/search/tests/search/reasons.rs`. `checks/probes/coverage/slow_aggregators_pass_for_no_path.py` failed before the fix, and passes now.
The refusals have the tests and the probes of D3 and F205. The probe of the refill has never failed, and stays as a guard.

## Cost

The search protocol is version 17. A lab behind a network that drops packets in silence is `stalled` for the few seconds until its aggregator's link is given up.

## Review

The inference was judged from its record, and not run again. It holds: refills alone refused nothing on the old code, a crowd before them gave the same report, and that has gone with the fix of D3.
It explains 12 refusals where the check saw 64, so another cause is not ruled out. On a busy host such refusals can still come of F205, which is open.
