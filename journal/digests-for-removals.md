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

## Limits

- Below level 16, and at a lab of 0.3.0, there is only the mark ([Q11](bugs/Q11-level-16-leaves-earlier-numbers-unguarded.md)). A backup of level 15 notes its doubts when it is given the level back.
- A node that kept running vouches by what it has seen. If it was cut off from the lost deposits, and every node that saw them went back, it is wrong ([K56](bugs/K56-loss-that-no-gateway-saw.md)).
- A lab that the backup does not know has no doubt.

The tests are in `custody/renumbering.rs`.

Tried by somebody who did not write it: four restores after which a bare number still withdrew the wrong deposit, all mended as F810. `deposit --replace=NUMBER` was read and not run. It takes only a number that the files may be.
