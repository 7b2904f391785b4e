# P55: Repeating a revocation, as its warning advised, revoked the new key

An independent tester of the operator's tools found it. It was never released.

## How it shows

`revoke-certificate NAME` exited with 3, and said to repeat it to check. By then the node had a new key, which the repeat revoked. The same advice after `--replace` would end a token that had just been sent.

## Cause

The only way to check a removal was to make it again.

## Fix

`admin check-removals` checks and changes nothing, and the warnings name it. That costs nothing.

## Tests

The probe `repeating_to_check_revokes_the_new_key`.
