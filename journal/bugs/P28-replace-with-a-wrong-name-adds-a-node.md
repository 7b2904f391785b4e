# P28: `--replace` with the new machine's name adds a node

Found by an independent tester of the fixes of joining. 0.3.0, which has no such flag, leaks too. The fix of P22 reopened it. It is open.

## How it showed

`invite hill --node hill-new --replace` promised a new key. With the `join` of 0.3.0, the machine became a second lone node. The old key stayed live, and the old machine answered a blocked researcher.

## Cause

`invite` takes any name that is typed, because a restored folder may have forgotten it. Only today's `join` then asks for peers, but the invitation had a format that 0.3.0 reads.

## Tests

The probe `replace_with_a_wrong_name_adds_a_node` is expected to fail, and its control to pass.
