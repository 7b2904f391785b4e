# V1, V2, V3: A split of 0.3.0 got past the comparison, or stopped a sound directory

Found by a tester of the fix of [S0](S0-replica-skips-a-withdrawal.md), before its release. Each needs a withdrawal that 0.3.0 has skipped. V2 and V3 came from that fix.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| V1 | A wrong majority served again, and revoked tokens worked, once the sound replica went back to 0.3.0, or a wrong one restarted while cut off from it | Findings were only in memory, and a replica of 0.3.0 counted as agreeing | Only an agreement ends a difference. A replica keeps those that hold more than it does in the file `rivals` |
| V2 | All replicas had skipped alike, and agreed. One on an empty disk then differed, and could put all in doubt | It replayed the log rightly | A replica that starts with such an entry in its log purges the log up to its snapshot, so a newcomer gets that |
| V3 | The leader came back on an empty disk, and the directory stopped | The replica in doubt won the election, and sent its snapshot before it handed over | A leader in doubt sends no snapshot |

For V1 we first thought of passing doubt on from replica to replica. Two sound ones would then keep each other in doubt for ever, after one of them had heard the wrong replica first.
For V3, refusing admissions would have kept a restarted replica from comparing, and so from saying what is wrong.

A second tester found two more ways into V2, which are [V5](V5-replayed-log-stops-replicas-that-agreed.md).

## Tests

In `crates/directory/src`: the last test of `replica/findings.rs`, and the last two of `tests/differing.rs`. The tester's three scenes are probes.

## Cost

A replica's folder can have one more small file, which 0.3.0 ignores. After a start with such an entry, a peer that is behind may need the snapshot where the log would have done.
An empty replica waits while all others are in doubt.
