# Dropping 0.3.0

## The problem

0.4.0 promised that a lab could lag by a year, so it worked beside 0.3.0. Twelve of its 89 open bugs happened only there, or at level 15: Q11, U90, U92, U93, U94, K62, K96, K102, G37, G51, P82 and Z5.
Six lost or revived data. Their pages each list mends that were worked through and not built, and the reason is always the same: the faulty decision is made in the old program, which cannot be changed.
The guards that were built were strange ones, such as holding a list back for 7 s so that an old command would give up waiting for it.

## The options

| Option | Verdict |
|---|---|
| Go on mending at the new end | It had been tried for a round. U90, U92 and U94 each came from, or were left by, such a mend |
| Refuse 0.3.0, and require 0.4.0 as a stepping stone | The least code. But a backup of level 15 would then need an old binary to open, and U93 is about exactly such a restore |
| **Refuse 0.3.0, and raise old disks as they are opened** | Chosen |

## Four refusals

1. **Links need version 16.** The acceptor used to refuse in its own version, so the old end could print only two numbers. It now answers in the dialer's version, and the old program shows our advice. The probes' harness had learnt the version from that refusal, and now offers the highest number.
2. **A lab refuses the changes of an old command,** by its `User-Agent`. Reads pass, since the old `deposit` may need them. An upload passes until its verdict is known, and goes on only if it restores a lost deposit, or repeats a recorded one: today's readers cannot give the entries of some old runs (K11, J16).
   The status is 403. The old `lab watch` takes 400, 409 and 413 for faults of the file, and would not send it again.
3. **No node serves at level 15.** A recovery logs `SetSealKey` and `RaiseLevel(16)` *before* `BeginEra`. The order is what ends U93: the era of the backup ends at level 16, so its numbers are put in doubt then, and not when some node gives the level back.
   It raises to 16 and not to 17, so that replicas and gateways of 0.4.0 can take part in a restore.
4. **The registrar refuses a record without a purpose,** which is how 0.3.0 wrote invitations.

## Exit, or wait?

The first design had every node but a replica wait until it had heard level 16. But a node on an empty disk has heard nothing, so an aggregator that was replaced while the directory was down would have served nobody.
So a node starts as before, and exits once a whole reply of the directory lacks the level, unless it holds that level itself and so will give it back. For a moment it acts in a mesh that has all of level 15's bugs anyway.

A replica exits when it finds a leader below level 16 that has applied an entry of its own term. Without that condition, a leader that had just been elected after a restart would show the level of its snapshot, and stop sound replicas.

## What stays, and why

| Code | It serves |
|---|---|
| `Readers::Of030`, `send_as_030` | Restoring a lost deposit with the entries that it had |
| Old commands, `Level::FIRST` as the level of an empty state, and the tests of the level in `directory/state/` and `storage/` | Replaying an old log to the same state and fingerprint |
| `Request::ReportHistories`, and the field `busy` of a backlog | Their places in wire version 16. Nothing sends or computes them |
| The file at which 0.2.0 stops, and the plain text of `level` | An old binary that is started on a new folder by mistake |
| Countries that an SDRF file spells unusually become codes | Stored contexts have them so, and a repeated `--sdrf` must change nothing |

## The cost

A lab that has not upgraded to 0.4.0 is missing until it does. A mesh that is stopped for its upgrade looks like one that was restored, so numbers given afterwards need their digests in removals.
