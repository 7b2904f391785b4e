# K36: A node forgets a confirmed block, and gives hits

It was found by an independent tester of the known issues, as what [F86](F86-policy-on-an-unmounted-disk.md) and [F1331](F1331-searches-wait-for-a-peers-disk.md) left. It is open.

## How it shows

A blocked researcher gets hits in four scenes, each with the directory in reach. Three follow a block that exited with 0: a lone node's machine is restored, one machine of three is restored while its peers are down, or only the keys are left. The fourth follows an exit of 3.

## Suspected cause

The policy is only on the lab's own nodes (`lab/machine/policy.rs`), and one that hears no peer trusts its disk.

## Leads

The directory could mirror the policy's version, which needs a new level. A node that reads a higher version than its own would answer nobody.

## Tests

`checks/probes/access/node_forgets_a_block.py` is expected to fail, and its control to pass.
