# K35: A revoked person came back, under other capitals or with a backup

It was found by an independent tester of the known issues. It is the rest of [F542](F542-revoked-token-returns-with-a-backup.md) and [F1202](F1202-other-capitals-revive-a-researcher.md).

## How it showed

Both scenes begin with an administrator's folder from a backup.

- A sheet spelt a revoked address with other capitals, and that row got a token.
- A researcher was revoked while the directory ran on empty disks. Then the directory's backup was found, and her token worked again.

## Cause

Only the folder compared names without their case. And a revocation named tokens by hash, so it missed one that neither the folder nor the directory knew at that moment.

## Fix

- A replica refuses a new name that differs from a taken one only in its capitals. It does so before it logs the entry, so that needs no level, and pairs that 0.3.0 has let in stay. `add-researcher` is now held to that too.
- From level 16, `revoke-researcher` also records a *dismissal* of the name. Gateways keep it and turn away every token of that name, and a directory that gets it back revokes the token that it has. Only `add-researcher --replace` lifts it, and no sheet does.

We first planned a generation for each name, as certificates have. But in this very scene nobody knows the generation. A dismissal is an exclusion, like a suspension, and those already outlast a directory with another key.

Our first form lifted a dismissal by two records in the wrong order. The first enforced it once more, and so revoked the new token. The test caught that, and the probe did not.

## Tests

The last two in `directory/state/researcher_tests.rs`, and the probe `revoked_person_comes_back`.

## Cost, and what is left

Each revocation and each `add-researcher --replace` logs one more entry. Below level 16 the second scene remains.
A token that nobody could name still returns with a backup if its owner has been given a new one, since they are then not dismissed. Repeating the commands after the restore ends it.
