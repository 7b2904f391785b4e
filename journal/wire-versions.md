# Wire versions, and the first steps towards rolling upgrades

## The problem

Two nodes talked only if their wire versions were equal, so every upgrade stopped the whole mesh. 2,000 independent labs cannot do that. A later release can speak to this one only if this one
already accepts a newer dialer, so that part had to come first.

## Agreeing on a version

| Option | Verdict |
|---|---|
| Each greeting carries a range | It changes the greeting, which 0.2.0 and the outside checks read to learn the version. Not built |
| **The dialer names its newest, the acceptor answers with the lower of the two newest, and each refuses what is below its own oldest** | Chosen. The bytes are those of 0.2.0, which therefore still gets a refusal that names both versions. It needs no further round trip |

With the second, an acceptor can welcome a dialer that then finds the choice too old and hangs up. The dialer has the error, and it is the dialer's operator who reads the logs of failed links.
A greeting's body is read before the version is known, so it may only gain bytes at its end.

## A record of a later release

The directory took any record that it could not decode for damage. It dropped the rest of its log, or deleted its snapshot. That was safe only while every new command raised the files' format, which in turn keeps a node from going back.
Now a record whose checksum holds and that does not decode stops the replica, and the file is left alone.

## What was not done then

[levels.md](levels.md) has since done all of this.

This release speaks one version, so nothing reads `Connection::version` yet, and only the tests link ends that differ. Still to come:

- The search protocol and the link between a lab's nodes have version bytes of their own, which must be equal. They should follow the link's version.
- Nodes report their range when they check in, `status` shows it, and a level in the directory gates new commands and written formats.
- `outdated` for a lab that cannot obey an option, and an upgrade under load in CI between two builds that differ.

Tried by somebody who did not write it: a node of 0.2.0 and one of this release refuse each other whichever dials, and the dialer's log names both versions. A replica whose log ended in zeros, was torn, or had a flipped bit still started.
