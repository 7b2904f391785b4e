# S0, G1: A replica skipped a withdrawal, and its state differed from then on

An independent tester of storage found S0 in a run of random faults. An independent tester of the directory found three more ways in, which are G1.

## How it showed

A lab of over 1,024 deposits gave an old one a new name or context, and then withdrew it. A replica that got those two entries late did not apply the withdrawal, and stayed a revision short.
Once it led, gateways missed the next change, so `complete` answers lacked a deposit that had a receipt, or a revoked token worked. The sound replica was told to empty its disk.

Four things each sufficed: a replica that was down, one that was replaced after the upgrade from 0.2.0, the lab's departure in place of the withdrawal, and a replica that replayed its own log after a full disk.

## Cause

A sealed record stayed in memory only if an entry gave it a name, and a later entry brought only the records that were not in memory. A withdrawal erases the name from the log too.
A replica that applied the erased entry let the record go, and the withdrawal then failed there alone.

## Fix

1. An entry that names a record keeps it at hand, whether or not it still has the name. So an erased entry does what it did before it was erased, also if 0.3.0 logged it.
2. Every entry brings all the sealed records that it concerns, and a leader adds them to what a follower of 0.3.0 proposes. That protects the replicas that still run 0.3.0.
3. Replicas compare fingerprints of their states, and one in doubt answers nothing. `raise-level` refuses meanwhile.
4. A leader no longer takes more revisions from the same entries for a restore.
5. Every entry is [decided without its names](../replicas-that-agree.md#making-it-impossible), over records that show none.

[The decision](../replicas-that-agree.md) has the options, and [the design](../../docs/design/directory.md#when-the-replicas-differ) the steps that heal a mesh that has split.

## Tests

In `crates/directory/src`:

- `state/tests/determinism.rs` replays random logs with erased names, as made and as applied by either release. Without the fix it fails within 16 cases.
- `tests/differing.rs` has the first scene on real replicas, a wrong leader, a wrong majority, and `raise-level`.

The four scenes are probes. `split_directory_is_healed` splits a mesh with the real 0.3.0, upgrades, and follows the steps.
The promise check plays the scene under load, as the episode `sealed_records`. We have not seen it find S0: 0.3.0 exports no revision to compare, and two light runs with it broke no rule on results.

## What is left

- A tester of the fix found [three holes](V1-split-gets-past-the-comparison.md), which are mended, and [V4](V4-gateway-keeps-what-it-missed.md).
- A replica of 0.3.0 can still skip a withdrawal that 0.3.0 alone has logged. That shows once it is upgraded.

## Cost

An entry grows by about 60 bytes for each renamed or retired sealed record that it concerns. No format changes. A replica's status gains about 350 bytes, which 0.3.0 ignores, and each replica asks for it once more a second.
A replica answers one round trip later after its start. A directory whose majority has skipped a change stops until its operator has healed it.
