# A number that was given anew removes nothing by itself

## The problem

If a lab and the directory both go back to a backup, the lab gives the numbers that it has forgotten to new files. A curator or an administrator
who then goes by an old number erases or retires the wrong deposit, for good. `If-Match` guarded against that, but was optional, and `admin retire` had no guard.
Labs that never lost a number must go on working without a digest, so the mesh has to know which labs did.

## Who can know

The restored lab and the restored directory agree with each other, and look just as they do after a restart. Only a node that outlived the restore knows more.
These options were worked through, and only the last two were built.

| Option | Why not |
|---|---|
| Always require the digest | It breaks every script for a case that most labs never meet |
| Require it after any new era | A power cut begins an era too |
| Require it once any node has reported a loss | In the usual restore, the labs give the directory every number back, and nothing is given anew |
| The lab notes when it cuts its ledger short | It does so for records that never had a receipt, and not at all when its own disk went back |
| Keep the lab's count beside its key | It costs a synced write outside `data_dir` for each deposit, and a backup of the whole machine takes it back too |
| A gateway compares counts by itself | The lab may take new deposits before the gateway's next read, and the counts are equal again |
| A gateway gives the directory its old counts | Built first, in "Require the digest to remove a deposit of a renumbered lab". The directory had to know the lab's count at its confirmation, and forgot that after eight changes ([F810](bugs/F810-bare-number-after-a-restore.md)) |
| **A gateway gives the directory the hashes that it has seen** | Chosen. They can be judged at any time, so they are worth saving |

## The design

A gateway keeps the hash of each lab's deposits, in memory and on its disk (`directory/src/seen_histories.rs`). When it starts, or finds the directory rewound, it sends those
as soon as each lab has confirmed the era. If the lab's records do not begin with them, the directory records
`Revocation::Renumbered`. As a revocation it needs no new field in a snapshot, and gateways give it back after another restore.

The lab reads the directory before every withdrawal, so it has the mark in time, and answers 428. The directory itself refuses `admin retire` without `--digest`,
and compares the digest inside the log's entry. `withdraw NUMBER` used to look the digest up and send it, which proves nothing, so it refuses too.

## When nobody knows

That mark needs a gateway which has saved what it saw, and has run since. [K1](bugs/K1-bare-number-removes-another-deposit.md) has six scenes without one. So the burden was turned round:
after each era a lab's later numbers are in doubt, until a node whose process outlived that era says otherwise. A disk proves nothing, since it may have gone back too.

| Option | Why not |
|---|---|
| Ask the running nodes at each removal | A rolling restart would put every number in doubt |
| A sealed record for each word | Every node would keep 2,000 more records for each restart |
| Keep the doubt at the lab | A lost disk would forget it, or else put all numbers in doubt, and `admin retire` could not see it |
| **A count for each lab in the directory's state, which one command clears** | Chosen. A restart costs one entry for each 1,000 labs |

## Only the lab vouches

At first a gateway that kept running could vouch too. But no receipt waits for a gateway, so it vouched for numbers that it had only just missed ([Q10](bugs/Q10-running-gateway-vouches-too-soon.md)).
A single node of three could be as wrong. Now all but one of the lab's nodes must have kept running, since two know every receipt's number. The cost is that a lab which was down while the directory restarted needs digests for its later numbers.

## The tip

We had rejected a count beside the node's key for the cost of its write. It runs beside a confirmation's last two round trips, so we built it after all ([K56](bugs/K56-loss-that-no-gateway-saw.md)).

| Option | Why not |
|---|---|
| A second copy of the whole ledger beside the key | It would heal by itself. But it doubles every write, puts contexts beside the keys, and turns each lost deposit into one that only the administrator can give up |
| A lab behind its tip does not confirm | Gateways judge only a confirmed lab, so the curator would accept the same loss twice. No lost withdrawal could be repeated meanwhile |
| Pass the tip to the peers as marks | Each emptied disk would leave a mark for every withdrawal in the directory, for good |
| **The node is one more witness, and records a loss before the lab is confirmed** | Chosen. A flag in its answers keeps its peers from confirming first |

A tip that cannot be written within 2 s holds up no receipt, since an older tip knows less and nothing false.

On a busy machine, with a debug build, a small deposit's median took 7 to 17 ms without the tip and 9 to 26 ms with it. Eight at once gave 308 to 499 a second without, and 246 to 426 with. That was three runs each, and the noise is as large as the difference.

## Limits

- A lab that the backup does not know has no doubt. Its tip still shows a loss.
- A replica of 0.4.0 still takes a gateway's word, and records no loss for a lab.

The tests are in `custody/renumbering.rs`.

Tried by somebody who did not write it: four restores after which a bare number still withdrew the wrong deposit, all mended as F810. `deposit --replace=NUMBER` was read and not run. It takes only a number that the files may be.
