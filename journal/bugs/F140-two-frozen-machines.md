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

## What was considered

No rule that rests on clocks can do better: to nodes that were all frozen, the request looks like one that came right after the receipt. So each batch would need word from the directory or from every lab, in every mesh.
That is possible, and is the rule of F114 without its condition. But a read across the world takes up to three round trips of 60 to 250 ms before the labs are asked, out of a deadline of one second.
Without the read no lab can be ruled out. Either would break another promise for every batch, so it was not switched on. It has not been measured.

A fix that costs less would read the directory while the labs search, and then ask only the labs that have changed. A node of three would have to ask a peer for each frame in which it must vouch. Neither has been written.

## Tests

`probes/two_frozen_machines_rule_lab_out.py` shows the first case, and is expected to fail.
