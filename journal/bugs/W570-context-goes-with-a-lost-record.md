# W570: A deposit that had lost its record came back without its confirmed context

Seed 43,820,378 of `no_run_loses` showed the first case at e8c0a13a, and reading found the other two. Each needs a restore of the directory together with old or damaged disks, so the lab was `damaged` at first. Afterwards it was sound, and a filter missed the deposit or took it by a stale context.

| What happened | Fix |
|---|---|
| The ledger still had the context, but neither the record nor the file. It erased the context 3 s later, as it does that of a failed upload. The file then came back, and was adopted | No such context is erased while the lab has an open loss, or the node has yet to report its own |
| The curator sent the file again, with no context. The upload wrote an empty one over the confirmed one | It keeps the latest that the node has ([W573](W573-confirmed-context-is-undone.md)), as it would under its old number. A context that it gives still wins |
| Only the tip showed a correction. The node passed over it, since the file had no number when it looked. It noticed at its next start, and then even if the file had since come with a new context | The correction is marked as lost whatever number the file has. The mark counts when the file gets one, and a context that comes with the file outranks it |

The rule is that a context belongs to its file, and not to its number. That was so for the contexts themselves, but not for their erasure or their loss.

## What stays

Once the curator accepts the loss of a deposit, each node that lacks its file erases its context. If the file is then sent to such a node without one, it has none, and its receipt says so. A correction that the tip names is marked as lost when it is erased, since an old disk may bring the deposit back with its first context (seed 62,019,517). A refused upload leaves no context, so its file has none if it is adopted.
Other contexts without a record or a file also stay until the loss has ended.

## Tests

The scenes of `simulation/lost_contexts.rs`, and a plan that loses records and files on all of a lab's disks (`bare_contexts.rs`). Without the fixes, 35 of its 3,000 usual seeds fail.
Every plan with contexts now also requires that a node has each correction which its tip names, or says that it is lost.

## The schedules that followed

221,000 new ones from seed 60,000,000 ran on the code of these fixes as they came, and none on the last. 124,000 of them had denser faults than the usual plans: restores, old disks, damaged files and new keys in pairs, just after a deposit. Those plans are not kept.

| Seed | Plan | What it is |
|---|---|---|
| 60,112,056 | Dense, with corrections | A run had no reading. It is a case of W552 |
| 60,104,652 | Dense, with this plan | Two nodes with damaged ledgers gave their receipts' numbers up to one abandoned disk. The lab reported the loss. It is [W575](W575-abandoned-machine-outranks-damaged-ledgers.md), and **open** |
| 61,010,482 | This plan | The model missed an erasure on a full disk |
| 62,019,517 | This plan | A swept correction was undone in silence. Fixed, as above |
| 62,024,568 | This plan | A run has no reading. A lone node's ledger lost a replacement's record and the mark of it, while its tip, its files and the directory went back. We take that for [K56](K56-loss-that-no-gateway-saw.md). The checker does not excuse it, so **this seed still fails** |
