# F113: a lab of three was `unproven` on a new link

Found by a developer or a reviewer of the fixes; we did not note which.

The fix below has since given way to that of [F251](F251-frozen-node-of-three.md), by which a node asks its peers for each request, on any link. Its probe remains.

## How it showed

During an outage of the directory, a leaf was restarted. For up to a second after it came back, answers lacked a healthy lab of three nodes, and called it `unproven`.

## Cause

The fix of [F75](F75-frozen-lab-vouches.md) brought it in. On a new link, nothing counts that a node's peers said earlier. But the node offered itself to the leaf at once,
which drew the searches away from its other leaf, and it asked its peers only once a second.

## Fix

A node that has a new link asks its peers at once, and offers itself on that link only when one has answered (`renew_lease` in `lab/serving/uplink.rs`). Until then its other leaf keeps the searches.
It does not wait if it has no lease to renew, and never for more than a second. It also asks at once when a link's stopwatch shows a freeze.

## Tests

`a_node_that_wants_a_lease_asks_its_peers_at_once` in `crates/lab/tests/new_link.rs`, and `only_a_lease_that_still_runs_holds_up_a_new_link` in `lab/machine/lease.rs`.
Only `checks/probes/coverage/new_link_leaves_lab_unproven.py` shows that a real node waits: 28 of 688 answers had `unproven` before, and none of 741 after.

## Cost

A node of three takes up a new link one round trip to a peer later, or a second later if both peers have just fallen silent. Each new link costs one comparison with each peer.

## Review

The probe passes. With both peers of a real node stopped, both leaves were restarted, and the lab was searched again 1.3 s later. With the directory down too it was `unproven`, as it must be,
and it was covered as soon as the peers woke. By reading, the wait only delays the offer. Whether a node may vouch is still decided for each request, so the fix cannot make it vouch wrongly.
