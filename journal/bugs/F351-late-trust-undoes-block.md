# F351: a `policy trust` that was given up undid a later block

Found by a tester of the core. It is the mistake of A13, in a lab's policy.

## How it showed

A curator sent `trust` to a paused node, gave up, and blocked the researcher at the lab's other node. When the first woke, it read the old request, and both nodes said `trusted`.
A request that the network held up did the same to a block that had got 200. `checks/probes/access/late_trust_undoes_a_block.py` stages both.

## Cause

What a change replaces was chosen when it was applied, and not when it was sent. The node even heard its peers first, and so took in the later block only to replace it.

## Fix

Each change is based on a version of the policy, and is refused whole if it would loosen a decision outside that version (`Decisions::have_overtaken`).

- The command reads the version from `GET /v1/policy/version`, once, and sends it with every try. It gets 412 if it was overtaken. A block needs no version.
- A request without a version is based on what the node had in force when the kernel received it. It gets 503 if it was overtaken, as for any conflict.

No node can tell a request without a version that the network held up from one that was sent late. That is [F560](F560-held-trust-without-a-version.md).

## Tests

`a_change_that_was_held_up_loosens_nothing_that_came_meanwhile` in `lab/tests/lab/policy.rs` fails without the fix.

## Cost

A change that may loosen takes one more request, and 1.5 s more if a peer is silent. Without a version, it gets 503 once at a node that had not yet heard of an earlier, stricter change.
