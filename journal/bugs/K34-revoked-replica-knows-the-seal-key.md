# K34: A revoked replica still knows the key that seals revocations

It was found by the review of [F55](F55-false-revocations-at-a-start.md).

## How it showed

Revocations were sealed with the same key after a replica was revoked. Whoever held its disk and a second key that was not revoked could make a revocation up.

## Fix

From level 17 on, `revoke-certificate` adds a key if the certificate is a replica's, or is unknown. Later records are handed out once for each key, nodes keep all those seals, and a directory checks only that of its newest key.
The replicas break their links with the revoked one before the key goes into the log. After a restore, the administrator repeats the command, and so adds a key once the keepers have handed over.

| Option | Verdict |
|---|---|
| A new key alone | An earlier backup could take nothing back, and removals would be undone |
| The old key vouches for the new | The thief can have it vouch for another |
| Cut the seal into four parts, one for each key | No format changes, but a backup from before the fourth revocation takes nothing back, and moving five replicas makes five |
| **The record once for each key** | Chosen. No message changes, and a lab of 0.4.0 keeps one of the seals |

## Tests

`a_revoked_replica_makes_up_no_revocation_and_every_backup_takes_the_true_ones_back`. The probe `lab_of_the_last_release_moves_beside_new_revocations` revokes the leader, and shows that a lab of 0.4.0 goes on.

## What is left

A backup from before the revocation has no secret that the thief lacks, which is [W212](W212-earlier-backup-trusts-a-revoked-replica.md).
A notice has only the first key's seal, so a keeper that has heard a removal by that alone cannot give it back to a directory with further keys. It does not count as having saved it either.
