# K34: A revoked replica still knows the key that seals revocations

It was found by the review of [F55](F55-false-revocations-at-a-start.md). It is open.

## How it shows

Revocations are sealed with the same key after a replica was revoked. Whoever holds its disk and a second key that is not revoked could make a revocation up. Nobody has tried that. A node that reaches only that replica also believes it.

## Suspected cause

The key is made once, and never changed.

## Leads

With a new key, a backup could not take back any later revocation, unless the old key vouches for the new one.

## Tests

`a_revoked_replica_does_not_know_the_key_of_later_revocations` in `crates/directory/src/tests/false_revocations.rs` is expected to fail.
