# F140: a gateway believes a witness whose machine was frozen at the same time as its own

**It is open.**

## How it showed

It is what the fix of [F114](F114-frozen-hub.md) leaves. A gateway's machine and its aggregators' machine are frozen together, clocks too, as two guests of one host might be.
The first answers after they wake lack a deposit from just before the freeze. A mesh under a simulated WAN that is frozen whole is the same case.

Two narrower cases were found by reading. Both need a freeze, and a directory that is silent afterwards:

- A node of a lab of three that is frozen with its leaf relies on what a peer said before the freeze. The other two may have acknowledged a deposit since.
- A lab that joined in the half second before its gateway's whole mesh was frozen is not listed, and the answer does not have `stale_members` for up to 8 s.

## Cause

A witness shows lost time only if its own clock ran on.

## What was tried

No rule that rests on clocks can do better: to nodes that were all frozen, the request looks like one that came right after the receipt. So each batch needs word from the directory or from every lab, in every mesh.
That was written and measured, as one rule in place of the witnesses and of F114's special case. **It mends the first case, and is not in force.** It is in the history, as 1b225a6.

1. A batch starts at once on the present view, and asks for a read of the directory that begins after it came. Reads overlap, at most one every 20 ms, and each goes into the view without settling.
2. When the read is in, the batch is routed again. Only the labs whose pins have changed are asked, beside the first search, and the two answers are merged.
3. If a hit of the first answer must go, as after a withdrawal, nobody knows what it displaced, so the whole batch is asked again. So it is if the members or the era have changed.
4. If the read takes half of the batch's time, all labs vouch and the answer has `stale_members`.

With 16 labs under `--wan global` and a deadline of one second, these answers were `complete`:

| | Today | Reads from one replica | Reads from whichever replica answers first |
|---|---|---|---|
| No deposits | 169 of 169 | 110 of 129 | 145 of 145 |
| Eight labs deposit steadily | 308 of 308 | 178 of 208 | 249 of 249 |
| 95th percentile of their time | 480 ms | 939 ms | 623 ms |
| In the 5 s after a replica stops | No loss was seen | 100 of 216 | 168 of 249, and all labs were still covered |

In the last form, the probe passed. So did those of D10 and F190, `chaos --seed 1`, and the federation's tests but one, which is about witnesses. `bench mesh` with 48 labs at 30 batches a second was all good,
and its 99th percentile went from 644 to 725 ms.

What stood in the way:

- **Searches come to depend on the directory's leader.** Each election makes answers `partial`, and has them searched twice, where today it delays only deposits.
- **It is unproven under load.** A late read doubles a batch's work just when the mesh is busy. With 96 labs, 120 batches a second and `--kill-at`, it was 57% and 97% good, against 100% and 61% today.
  The machine was short of CPU by turns, so those four runs decide nothing. Nothing was run at 2,000 labs, where nearly every batch would meet a changed lab.
- **It is unfinished.** The merge and the overlapping reads have no tests of their own, the witnesses' code is still there, a dropped first search is not cancelled, and a request's list of labs is kept beyond its share of memory.
- **It leaves the lab of three.** Such a node would have to ask a peer for each frame in which it must vouch. That has not been written.

Another way was only thought through: a receipt could wait until every gateway has the deposit. That adds a second or two to each deposit, and 8 s while any gateway is cut off, and each batch would still need the directory's word that its gateway was waited for.

## Tests

`probes/two_frozen_machines_rule_lab_out.py` shows the first case, and is expected to fail.
