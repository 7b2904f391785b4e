# P28: `--replace` with the new machine's name adds a node

Found by an independent tester of the fixes of joining. 0.3.0, which has no such flag, leaks too. The fix of P22 reopened it.

## How it showed

`invite hill --node hill-new --replace` promised a new key. With the `join` of 0.3.0, the machine became a second lone node. The old key stayed live, and the old machine answered a blocked researcher.

## Cause

`invite` takes any name that is typed, because a restored folder may have forgotten it. Only today's `join` then asks for peers, but the invitation had a format that 0.3.0 reads.

## Fix

Such an invitation has the format that 0.3.0 refuses, and `invite` says that the lab's other nodes keep their keys. Refusing the name would bring P22 back.

## Tests

The `join` of 0.3.0 can no longer connect. The test is the probe `replace_with_a_wrong_name_adds_a_node`.

## Cost

A node that a restored folder has forgotten needs today's `join` for `--replace`.
