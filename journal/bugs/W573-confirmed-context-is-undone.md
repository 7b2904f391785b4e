# W573, W574: Two more ways in which a restore undid a confirmed context in silence

The million schedules at 14b2d6fc found both, in `outlast_their_records`. Each needs the directory and the lab's disks to go back together. The lab reported a loss, but not that of the context.

| Bug | Seed | What happened | Fix |
|---|---|---|---|
| W573 | 80,564,161 | The disks had a correction from just before it was marked as copied. The deposit had lost its record, and was sent again without a context. [W570's rule](W570-context-goes-with-a-lost-record.md) kept only a marked context, so the upload wrote an earlier or an empty one over it | The file keeps the latest that the node has, marked or not. So it does under its old number |
| W574 | 80,466,445 | A deposit was corrected and then withdrawn, and the tip dropped its correction. A restore lost both. Once the curator had accepted the loss of the withdrawal, the deposit was searched with an earlier context | The tip keeps the correction's version, so the node says that the context is lost |

The tip now has an entry for each deposit that its node has ever corrected. That is a digest and a version, and no part of the context.

## Tests

A scene for each in `simulation/lost_contexts.rs`. We saw both fail without their fixes.

The checker met W574 by luck. It promises nothing of a context that no disk has, and it missed this loss, since it reads only the synced lines of a backup. We left that as it is, so it can raise a false alarm if the tips go back too.
