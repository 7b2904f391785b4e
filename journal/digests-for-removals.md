# A number that was given anew removes nothing by itself

## The problem

If a lab and the directory both go back to a backup, the lab gives the numbers that it has forgotten to new files. A curator or an administrator
who then goes by an old number erases or retires the wrong deposit, for good. `If-Match` guarded against that, but was optional, and `admin retire` had no guard.
Labs that never lost a number must go on working without a digest, so the mesh has to know which labs did.

## Who can know

The restored lab and the restored directory agree with each other, and look just as they do after a restart. Only a node that outlived the restore knows more.
These options were worked through, and only the last was built.

| Option | Why not |
|---|---|
| Always require the digest | It breaks every script for a case that most labs never meet |
| Require it after any new era | A power cut begins an era too |
| Require it once any node has reported a loss | In the usual restore, the labs give the directory every number back, and nothing is given anew |
| The lab notes when it cuts its ledger short | It does so for records that never had a receipt, and not at all when its own disk went back |
| Keep the lab's count beside its key | It costs a synced write outside `data_dir` for each deposit, and a backup of the whole machine takes it back too |
| A gateway compares counts by itself | The lab may take new deposits before the gateway's next read, and the counts are equal again |
| **A gateway gives the directory its old counts** | Chosen |

## The design

A gateway that finds the directory rewound keeps each lab's last count. When the lab has confirmed the new era, the gateway sends that count
(`gateway/lost_numbers.rs`). The directory compares it with what the lab had published at its confirmation. If that is less, it records
`Revocation::Renumbered`. As a revocation it needs no new field in a snapshot, and gateways give it back after another restore.

The lab reads the directory before every withdrawal, so it has the mark in time, and answers 428. The directory itself refuses `admin retire` without `--digest`,
and compares the digest inside the log's entry. `withdraw NUMBER` used to look the digest up and send it, which proves nothing, so it refuses too.

## Limits

- If every gateway was stopped during the restore, nobody knows, and a number alone still works.
- The mark comes one read of the directory after the lab's confirmation.
- The directory keeps a lab's last eight changes. A gateway that reports later than that is compared with a later count, and may miss the loss.
  Guessing low instead would mark every busy lab after an ordinary restore, as soon as one gateway came back late.

Both tests are in `custody/renumbering.rs`.
