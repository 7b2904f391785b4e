# K34: A revoked replica still knows the key that seals revocations

It was found by the review of [F55](F55-false-revocations-at-a-start.md). It is open.

## How it shows

Revocations are sealed with the same key after a replica was revoked. Whoever holds its disk and a second key that is not revoked could make a revocation up. Nobody has tried that. A node that reaches only that replica also believes it.

## Suspected cause

The key is made once, and never changed.

## Leads

A new key alone is no cure. A backup from before the revocation has only the old key, and must take back later records. If the old key vouches for the new one, the thief can have it vouch for one of their own.
That backup has no secret that the thief lacks, so no seal can tell the two apart.

That does not show that there is no cure. [Keepers](../keepers.md) give the backup a second source: it could take a new key only from half of them, and the old key could count only for records from before the change.
A directory that has not been restored could refuse the old key at once. But the new key would have to reach the backup without keepers or the thief reading it, so seals would have to become signatures. Nobody has built this.

## Tests

`a_revoked_replica_does_not_know_the_key_of_later_revocations` in `crates/directory/src/tests/false_revocations.rs` is expected to fail.
