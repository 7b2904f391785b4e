# Dropping 0.4.0

A lab may lag by one release, so level 18 ends level 16. It is done [as for 0.3.0](dropping-0-3-0.md): links need version 17, a recovery raises an older log to 17 before its era ends, and a node exits if it finds a directory that serves below that. This ends OP13, JN28 and the half of JN15 that took an old `join`.

The wire samples of level 16 are gone, with five probes of meshes that mixed 0.4.0 with later releases. So are the promise check's excuses for the last release, and its rule that a replacement is refused beside that (REP-5).

## What stays, and why

| Code | It serves |
|---|---|
| The tests of the level in `directory/state/` and `storage/` | Replaying an old log to the same state and fingerprint |
| A node that starts takes level 16 to be in force until it hears more | A node that is upgraded too early exits, and can still go back to its old binary |
| A lab's marks and log files in the forms of 0.4.0, and its wait until each peer has been heard at level 17 | A lab can have a node of each of three releases while its replicas run 0.5.0, and the middle one passes everything on |
| Commands and invitations of 0.4.0 are taken | They speak HTTP or are files, and no known bug rests on them |

The search tier still has its forms for links of version 16: queries without bars, plain replies from aggregators, and a backlog without its lag. No link uses them, and they are yet to be deleted.
