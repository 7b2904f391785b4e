# W212: An earlier backup takes revocations that a revoked replica could make up

It is what [the fix of K34](K34-revoked-replica-knows-the-seal-key.md) left.

A seal is made and checked with one secret key. A backup from before a replica's revocation has only the keys that are on that replica's disk. Once it is restored, whoever has that disk and a member's key can make up a revocation.
That lasts until the administrator repeats `revoke-certificate`, which adds a key.

We called this an inherent limit, since the backup has no secret that the thief lacks. But it needs none. If the administrator or the lab signed each record, any backup could check it by their certificates, and no replica could make one.
That changes every record's form on the wire and on disk, and has not been built.

The test `an_earlier_backup_takes_no_revocation_that_a_revoked_replica_could_make` is expected to fail.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. The administrator or the lab signs each record.
