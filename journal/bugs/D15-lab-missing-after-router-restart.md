# D15: a lab stayed missing after its router forgot its connections

Found by the testers of 8bd944f.

## How it showed

A firewall dropped a lab's open connections and let new ones through. The lab was missing for 6 to 14 s, where 5 are promised (`checks/probes/operating/lab_stays_missing_after_its_router_restarts.py`).

## Cause

Only the kernel's time-out of 8 s noticed, and it began again when the lab wrote something.

## Fix

Every dialled connection sends a TCP keep-alive probe each second, and its receiver asks the kernel when the peer's machine last answered. After 3.5 s it ends the link (`net/src/silence.rs`).
The peer's kernel answers even while its process is paused or not reading, so such a peer keeps its link, which pings between the processes would not allow.
A link that had lasted 3 s is dialled again at once.

## Tests

`a_dead_path_is_noticed_before_the_kernel_gives_up_even_after_a_write` and `a_peer_that_only_does_not_run_keeps_its_link`, in `net/src/connection.rs`.

## Cost

An idle link carries one probe a second, and carried one in two. A real partition of between 3.5 and 8 s now ends links that used to outlast it, so their labs send their outlines again.

## Review

Under 40 full batches a second over simulated far links, half of the aggregators, then all labs and then all gateways were paused for 6 s. No node logged a lost link. A link that only receives is safe too,
since arriving data counts as an answer. The probe passes. A path that loses all packets for 3.5 s ends its links, as it is meant to.
