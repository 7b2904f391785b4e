# P57: A replaced machine confirms a policy that is never in force

An independent tester of the operator's tools found it in 0.3.0.

## How it showed

A lab moves, and its old machine still runs with a revoked key. `policy remove bo` exits with 0 there, and bo goes on getting hits from the new one.

## Cause

A change asked only the node's peers, and never whether the node still spoke for its lab.

## Fix

A node whose leaves say that its key is revoked answers every change with 403. It saves the change first, so a leaf that is wrong stands in the way of no block.
A node that has not heard of its revocation cannot reach the directory, so a stricter change [exits with 3](S30-restore-undoes-a-removal-from-an-allow-list.md).

## Tests

`a_revoked_node_confirms_no_policy`, and the probe `replaced_machine_confirms_a_policy`.

## What it cost

A lab that has left gets that 403 too.
